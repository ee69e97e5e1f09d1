"""An HTTP/1.1 client for thousands of connections. A general library would take more CPU time than the cluster."""

import asyncio
import dataclasses
import json
import re
import urllib.parse
import uuid
from collections.abc import Mapping

RETRYABLE_STATUSES = (503, 504, 507)
RETRY_DELAY_S = 0.2


@dataclasses.dataclass
class Target:
    endpoints: list[str]
    token: str


class Session:
    """One connection, to the endpoint that `index` selects."""

    def __init__(self, target: Target, index: int = 0) -> None:
        self.url = urllib.parse.urlsplit(target.endpoints[index % len(target.endpoints)])
        self.token = target.token
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def post(self, path: str, document: object) -> bytes:
        return await self.send("POST", path, json.dumps(document).encode())

    async def send(self, method: str, path: str, body: bytes = b"", headers: Mapping[str, str] | None = None) -> bytes:
        """Returns the body of the response. Repeats the request after a retryable error, and raises any other."""
        fields = {"Host": self.url.netloc, "Authorization": f"Bearer {self.token}", "Content-Length": len(body),
                  "Idempotency-Key": uuid.uuid4().hex, **(headers or {})}
        head = "\r\n".join([f"{method} {path} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items())])
        while True:
            try:
                status, content = await self.exchange_messages(head.encode() + b"\r\n\r\n" + body)
                if status < 300:
                    return content
                if status not in RETRYABLE_STATUSES:
                    raise RuntimeError(f"{method} {path}: {status} {content!r}")
            except (ConnectionError, asyncio.IncompleteReadError):
                self.streams = None
            await asyncio.sleep(RETRY_DELAY_S)

    async def exchange_messages(self, request: bytes) -> tuple[int, bytes]:
        self.streams = self.streams or await asyncio.open_connection(self.url.hostname, self.url.port)
        reader, writer = self.streams
        writer.write(request)
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        status, chunks = int(head.split(maxsplit=2)[1]), []
        if request.startswith(b"HEAD "):
            return status, b""
        if b"transfer-encoding: chunked" in head:
            while chunk_bytes := int(await reader.readuntil(b"\r\n"), 16):
                chunks.append((await reader.readexactly(chunk_bytes + 2))[:-2])
            await reader.readexactly(2)
        elif length := re.search(rb"content-length: (\d+)", head):
            chunks.append(await reader.readexactly(int(length[1])))
        return status, b"".join(chunks)
