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
        puts_by_id = {put["id"]: put for put in puts}
        # A repeat that stores its upload again is a replay_differs, unless damage has removed the first outcome.
        self._repeated = {get_file_id(replay["result"]): puts_by_id[replay["original_id"]]
                          for replay in select_operations(history, "replay")
                          if replay["original_id"] in puts_by_id and has_status(replay["result"], 201)}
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
        if known_put := self.acknowledged.get(file_id) or self._repeated.get(file_id):
            return [known_put]
        return [put for put in self._undecided if self._checksums.get(file_id) == zlib.adler32(generate_content(put))]
