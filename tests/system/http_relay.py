"""An HTTP proxy in front of a gateway, through which a test acts at an exact step of an `fta` command."""

import contextlib
import http.client
import http.server
import os
import threading

from harness import run_fta


def ignore_request(request):
    pass


@contextlib.contextmanager
def serve_relay(cluster, after_head=ignore_request, after_body=ignore_request, after_response=ignore_request):
    """Yields the relay's URL. Each hook gets the request, which has `command`, `path` and, once it is read, `body`. A
    hook drops the connection by raising ConnectionError."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self):
            self.body = b""
            after_head(self)
            length = int(self.headers.get("Content-Length", 0))
            self.body += self.rfile.read(length - len(self.body))
            if len(self.body) < length:
                raise ConnectionError
            after_body(self)
            del self.headers["Expect"]
            with contextlib.closing(http.client.HTTPConnection(cluster.endpoints[0].split("//")[1])) as gateway:
                gateway.request(self.command, self.path, self.body, dict(self.headers))
                response = gateway.getresponse()
                content = response.read()
            after_response(self)
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        def handle(self):
            with contextlib.suppress(ConnectionError):
                super().handle()

        do_GET = do_PUT = do_POST = do_DELETE = do_MKCOL = do_PROPFIND = forward_request

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@contextlib.contextmanager
def run_relay(cluster, *hooks, **named_hooks):
    """Yields a function like run_fta, without `check`, that uses the relay of serve_relay."""
    with serve_relay(cluster, *hooks, **named_hooks) as url:
        environment = {"FTA_ENDPOINT": url, "BEARER_TOKEN": cluster.admin_token}
        yield lambda *arguments: run_fta(*arguments, env=os.environ | environment, check=False)


def call_once_at(method, path_suffix, action):
    """Returns a hook that calls `action` with the first matching request."""
    pending_actions = [action]

    def run_hook(request):
        if request.command == method and request.path.endswith(path_suffix) and pending_actions:
            pending_actions.pop()(request)
    return run_hook
