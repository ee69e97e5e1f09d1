"""Requests that reach another node than the intended one, as after a port has passed from one node to another."""

import http.server
import re
import threading

import pytest

import harness
from harness import check_problem, run_fta


@pytest.mark.parametrize("role", ["tape", "scheduler"])
def test_node_without_a_gateway_answers_a_retryable_error(shared_cluster, directory, role):
    shared_cluster.write_file(directory, b"content")
    url = shared_cluster.get_nodes(role)[0]["url"]
    for method, path, status in [("GET", directory, 503), ("PROPFIND", directory, 503), ("DELETE", directory, 503),
                                 ("PUT", directory, 504), ("GET", "/api/v1/stage/id", 503)]:
        assert check_problem(shared_cluster.request(method, path, endpoint=url), status)["retryable"]


def test_only_buffer_nodes_pass_the_health_check_of_haproxy(shared_cluster):
    configuration = (harness.REPOSITORY_DIRECTORY / "deploy/haproxy.cfg").read_text()
    path, _, query = re.search(r"option httpchk GET (\S+)", configuration)[1].partition("?")
    for role in ("buffer", "tape", "scheduler"):
        url = shared_cluster.get_nodes(role)[0]["url"]
        assert shared_cluster.get(path, params=query, endpoint=url, token="").ok == (role == "buffer")
        assert shared_cluster.get("/healthz", endpoint=url, token="").ok


def test_404_of_another_program_is_not_a_missing_file():
    class Handler(http.server.BaseHTTPRequestHandler):
        def send_not_found(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_error(404)

        do_GET = do_POST = do_DELETE = send_not_found

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        result = run_fta("stat", "/file", "--timeout", "1", check=False,
                         env={"FTA_ENDPOINT": f"http://127.0.0.1:{server.server_port}", "BEARER_TOKEN": "token"})
        server.shutdown()
    assert result.returncode == 75, result.stderr


def test_buffer_node_does_not_answer_for_another(cluster):
    """Otherwise buffer-0 would hold both replicas of a file, and be audited in place of buffer-1."""
    cluster.run_fta("drive", "down", "--all")
    cluster.query_catalog("UPDATE nodes SET url = %s WHERE name = 'buffer-1'", cluster.get_node("buffer-0")["url"])
    cluster.kill("buffer-0")  # The new process reads the list of nodes.
    cluster.up()
    file_count = 30
    for index in range(file_count):
        cluster.write_file(f"/{index}", b"content", endpoint=cluster.get_node("buffer-0")["url"])
    counts = cluster.query_catalog("SELECT name, count(*) FROM replicas JOIN nodes USING (node_id) GROUP BY name")
    assert dict(counts) == {"buffer-0": file_count, "buffer-2": file_count}
    audit = cluster.run_fta_json("audit", check=False)
    assert not audit["is_complete"] and "reached node buffer-0" in audit["errors"][0]
