"""Neither the duration of an upload nor the length of the delete log makes a request fail."""

import concurrent.futures
import time

import pytest

from harness import wait_until

pytestmark = pytest.mark.settings(catalog_members=1)


@pytest.mark.settings(idle_timeout_s=5)  # Also the interval between renewals.
def test_upload_that_progresses_outlasts_a_day(cluster):
    chunks = []

    def send_until(condition, timeout_s):
        deadline_s = time.monotonic() + timeout_s
        while time.monotonic() < deadline_s and not cluster.query_catalog(f"SELECT {condition}")[0][0]:
            chunks.append(bytes(10_000))
            yield chunks[-1]
            time.sleep(0.1)

    def generate_body():
        yield from send_until("EXISTS (SELECT FROM uploads)", 60)
        cluster.query_catalog("UPDATE uploads SET uptime_s = uptime_s - 80000")
        yield from send_until("(SELECT max(uptime_s) >= 0 FROM uploads)", 20)
        # The log row disappears at the next expire_records.
        cluster.query_catalog("UPDATE uploads SET uptime_s = uptime_s - 80000;"
                              "INSERT INTO delete_log (deleted_at_s, user_name, operation, paths)"
                              " VALUES (0, 'user', 'delete', '{/a}'); UPDATE delete_log SET uptime_s = -1e12")
        yield from send_until("NOT EXISTS (SELECT FROM delete_log)", 60)

    cluster.write_file("/file", generate_body())
    assert not cluster.query_catalog("SELECT 1 FROM delete_log")
    assert cluster.read_file("/file") == b"".join(chunks)


@pytest.mark.settings(idle_timeout_s=6, catalog_wait_s=3)
@pytest.mark.parametrize("method", ["GET", "PUT"])
def test_recorded_transfer_outlasts_a_catalog_outage(cluster, method):
    """The transfer is paced until the catalog is back, because its end needs the catalog."""
    chunk, chunk_count, headers = bytes(200_000), 750, {"User-Agent": "rclone/v1.60.1"}
    count_records = "SELECT count(*) FROM open_transfers WHERE read_id <> 'listing'"

    def interrupt_catalog():
        wait_until(lambda: method == "GET" or cluster.query_catalog("SELECT 1 FROM uploads"))
        record_count = wait_until(lambda: cluster.query_catalog(count_records)[0][0])  # Each renewal adds a row.
        cluster.kill("catalog-0")
        time.sleep(12)  # Exceeds the renewal interval plus catalog_wait_s.
        cluster.up()
        wait_until(lambda: cluster.query_catalog(count_records)[0][0] > record_count, description="the renewal")

    def pace_chunks(chunks):
        outage = pool.submit(interrupt_catalog)
        for data in chunks:
            yield data
            concurrent.futures.wait([outage], 0.1)
        outage.result()

    with concurrent.futures.ThreadPoolExecutor() as pool:
        if method == "PUT":
            cluster.write_file("/file", pace_chunks([chunk] * chunk_count), headers=headers)
            wait_until(lambda: cluster.request("PROPFIND", "/file", headers=headers)
                       and cluster.query_catalog(count_records) == [(0,)])
        else:
            wait_until(lambda: cluster.put("/file", chunk * chunk_count))
            response = cluster.get("/file", headers=headers, stream=True)
            assert sum(map(len, pace_chunks(response.iter_content(len(chunk))))) == len(chunk) * chunk_count
    wait_until(lambda: cluster.query_catalog(count_records) == [(0,)])


def test_delete_log_is_searched_in_bounded_calls(cluster):
    cluster.query_catalog("INSERT INTO delete_log (deleted_at_s, user_name, operation, paths)"
                          " SELECT 0, 'user', 'delete', array_fill('/other'::text, '{49999}') || ('/a/' || number)"
                          " FROM generate_series(1, 7) number")
    for limit in (3, 100):
        paths = [row["path"] for row in cluster.run_fta_json("deletes", "/a", "--limit", limit)]
        assert paths == [f"/a/{number}" for number in range(7, 0, -1)][:limit]
    page = cluster.request("POST", "/api/admin/scan_deletes", json={"filter": {"path": "/a"}}).json()
    assert [row["path"] for row in page["deletes"]] == ["/a/7", "/a/6"]
