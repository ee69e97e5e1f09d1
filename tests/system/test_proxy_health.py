"""deploy/haproxy.cfg avoids a gateway that is cut off from the catalog, unless all are."""

import re
import subprocess

import pytest

from harness import REPOSITORY_DIRECTORY, wait_until


@pytest.mark.settings(catalog_members=1)
def test_gateway_without_a_catalog_fails_the_health_check_but_stays_a_fallback(cluster, tmp_path):
    text = re.sub(r" check-ssl .*", "", (REPOSITORY_DIRECTORY / "deploy/haproxy.cfg").read_text())
    for name, endpoint in zip("abc", cluster.endpoints):
        text = text.replace(f"{name}.example.org:7405", endpoint.removeprefix("http://"))
    socket_path, log_path = cluster.directory / "proxy.sock", tmp_path / "haproxy.log"
    (tmp_path / "haproxy.cfg").write_text(text.replace(":8443", str(socket_path)))
    with log_path.open("w") as log, subprocess.Popen(["/usr/sbin/haproxy", "-db", "-f", tmp_path / "haproxy.cfg"],
                                                     stderr=log) as proxy:
        try:
            cluster.kill("catalog-0")
            wait_until(lambda: all(f"fta/{name} is DOWN" in log_path.read_text() for name in "abc"), 30)
            subprocess.run(["curl", "-fsS", "--max-time", "20", "--unix-socket", socket_path, "-o", "/dev/null", "-H",
                            f"Authorization: Bearer {cluster.admin_token}", "http://localhost/metrics"], check=True)
        finally:
            proxy.terminate()


def test_proxy_outlasts_a_read_that_waits_for_its_recall():
    source = (REPOSITORY_DIRECTORY / "src/gateway/get_file.cc").read_text()
    max_wait_s = int(re.search(r"kMaxWaitS = (\d+)", source)[1])
    timeouts_min = re.findall(r"timeout (?:client|server) (\d+)m\n",
                              (REPOSITORY_DIRECTORY / "deploy/haproxy.cfg").read_text())
    assert len(timeouts_min) == 2 and all(60 * int(timeout_min) > max_wait_s for timeout_min in timeouts_min)
