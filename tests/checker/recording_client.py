"""An HTTP client that records every attempt of every operation.

An operation record has `kind`, `id`, its arguments, `start_s`, `end_s`, `attempts` and `result`. `result` is the
attempt that decided the outcome, or None if the outcome is unknown.
"""

import contextlib
import dataclasses
import http.client
import itertools
import json
import random
import socket
import threading
import time
import urllib.parse
import uuid
from typing import Any

from history import Record, Recorder, hash_bytes

RECORDED_HEADERS = ("etag", "digest", "content-length", "content-range", "retry-after", "location")
READ_CHUNK_BYTES = 65536


@dataclasses.dataclass
class Request:
    method: str
    target: str  # A path in the archive, or a signed URL, which is sent without the token.
    headers: dict[str, str] = dataclasses.field(default_factory=dict)
    body: bytes = b""
    timeout_s: float = 15
    chunk_delay_s: float = 0  # Pause after each chunk of a file that is read.
    disconnect_after_bytes: int | None = None  # Of the body; the response is then not read.
    endpoint: str | None = None  # By default a random one.


def create_json_request(target: str, body: Record) -> Request:
    return Request("POST", target, {"Content-Type": "application/json"}, json.dumps(body).encode())


def is_definite(attempt: Record) -> bool:
    """Returns whether `attempt` got a complete response that is not a retryable error."""
    return "error" not in attempt and attempt["status"] < 500


def has_status(attempt: Record | None, *statuses: int) -> bool:
    return attempt is not None and "error" not in attempt and attempt["status"] in statuses


def receive_file(response: http.client.HTTPResponse, chunk_delay_s: float, attempt: Record) -> None:
    data = bytearray()
    try:
        while chunk := response.read1(READ_CHUNK_BYTES):
            data += chunk
            time.sleep(chunk_delay_s)
    finally:
        attempt.update(received_bytes=len(data), sha1=hash_bytes(bytes(data)))
    if response.length:
        attempt["error"] = "truncated"


def receive_response(response: http.client.HTTPResponse, request: Request, attempt: Record) -> None:
    attempt["status"] = response.status
    attempt["headers"] = {name: value for name in RECORDED_HEADERS if (value := response.getheader(name))}
    if request.method == "GET" and response.status in (200, 206) and not request.target.startswith(
            ("/api/", "/metrics", "/healthz")):
        receive_file(response, request.chunk_delay_s, attempt)
    elif text := response.read().decode(errors="replace"):
        try:
            attempt["json"] = json.loads(text)
        except ValueError:
            attempt["text"] = text


class RecordingClient:
    """Thread-safe. Each attempt uses a new connection."""

    def __init__(self, endpoints: list[str], token: str, recorder: Recorder) -> None:
        self.endpoints = endpoints
        self.recorder = recorder
        self.abort_event = threading.Event()  # Set when the cluster stays down; ends all retries.
        self._last_status_s = time.monotonic()
        self.token = token
        self._operation_ids = itertools.count(1)

    def send(self, request: Request) -> Record:
        """Returns the record of one attempt. It has `error` if the exchange failed."""
        is_signed = not request.target.startswith("/")
        url = urllib.parse.urlsplit(
            request.target if is_signed else (request.endpoint or random.choice(self.endpoints)) + request.target)
        headers = {"Content-Length": str(len(request.body)), **request.headers}
        if not is_signed:
            headers.setdefault("Authorization", f"Bearer {self.token}")
        attempt: Record = {"endpoint": url.netloc, "start_s": time.monotonic(), "status": 0}
        connection_class = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
        try:
            with contextlib.closing(connection_class(url.netloc, timeout=request.timeout_s)) as connection:
                connection.connect()
                if request.chunk_delay_s:
                    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, READ_CHUNK_BYTES)
                connection.request(request.method, url.path + (f"?{url.query}" if url.query else ""),
                                   request.body[:request.disconnect_after_bytes], headers)
                if request.disconnect_after_bytes is None:
                    receive_response(connection.getresponse(), request, attempt)
                else:
                    attempt["error"] = "abandoned"
        except (OSError, http.client.HTTPException) as error:
            attempt["error"] = "timeout" if isinstance(error, TimeoutError) else type(error).__name__
        attempt["end_s"] = time.monotonic()
        return attempt

    def fetch_json(self, request: Request) -> Any:
        """Returns the body of the first 200 from any endpoint, or None. Records nothing."""
        endpoints = self.endpoints  # Another thread can replace the list.
        for endpoint in random.sample(endpoints, len(endpoints)):
            if has_status(attempt := self.send(dataclasses.replace(request, endpoint=endpoint)), 200):
                return attempt["json"]
        return None

    def fetch_status(self) -> Any:
        if status := self.fetch_json(Request("GET", "/api/admin/status", timeout_s=3)):
            self._last_status_s = time.monotonic()
        return status

    def get_outage_s(self) -> float:
        """Returns the time since fetch_status last succeeded."""
        return time.monotonic() - self._last_status_s

    def fetch_audit(self) -> Any:
        return self.fetch_json(
            dataclasses.replace(create_json_request("/api/admin/audit", {"is_deep": True}), timeout_s=60))

    def begin(self, kind: str, **arguments: Any) -> Record:
        return {"kind": kind, "id": next(self._operation_ids), "key": uuid.uuid4().hex, **arguments,
                "start_s": time.monotonic(), "attempts": [], "result": None}

    def attempt(self, operation: Record, request: Request) -> bool:
        """Adds one attempt to `operation`, and returns whether the outcome is now known."""
        attempt = self.send(request)
        operation["attempts"].append(attempt)
        operation["result"] = attempt if is_definite(attempt) else None
        return operation["result"] is not None

    def finish(self, operation: Record) -> Record:
        operation["end_s"] = time.monotonic()
        self.recorder.append("operation", **operation)
        return operation

    def run(self, kind: str, request: Request, retry_s: float = 0, **arguments: Any) -> Record:
        """Records and returns an operation, which is repeated for `retry_s` while its outcome is unknown."""
        operation = self.begin(kind, **arguments)
        while not self.attempt(operation, request) and time.monotonic() < operation["start_s"] + retry_s:
            if self.abort_event.wait(0.2):
                break
        return self.finish(operation)
