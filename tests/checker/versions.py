"""Maps the file ids that the cluster reports to the uploads that created them."""

import zlib

from history import Record, generate_content, select_operations
from recording_client import has_status
from workload import is_refused


def get_file_id(attempt: Record) -> int:
    """The ETag is the file id in quotes."""
    return int(attempt["headers"]["etag"].strip('"'))


class Versions:
    def __init__(self, history: list[Record]) -> None:
        puts = select_operations(history, "put")
        self.acknowledged = {get_file_id(put["result"]): put for put in puts if has_status(put["result"], 201)}
        self._undecided = [put for put in puts if not put["result"] and not is_refused(put)]
        self._checksums: dict[int, int | None] = {}
        for operation in select_operations(history, "get", "signed_get", "head"):
            for attempt in operation["attempts"]:
                if attempt["status"] in (200, 206) and "digest" in attempt["headers"]:
                    self._checksums[get_file_id(attempt)] = int(attempt["headers"]["digest"].split("=")[1], 16)
        for operation in select_operations(history, "stat"):
            if has_status(result := operation["result"], 200):
                self._checksums[result["json"]["file_id"]] = result["json"]["adler32"]

    def list_puts(self, file_id: int) -> list[Record]:
        """Returns the uploads that can have created `file_id`. Without an acknowledgement the checksum selects them."""
        if file_id in self.acknowledged:
            return [self.acknowledged[file_id]]
        return [put for put in self._undecided if self._checksums.get(file_id) == zlib.adler32(generate_content(put))]
