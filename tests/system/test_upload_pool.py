"""A steady stream of small files uses uploads that the gateway has registered in advance."""

import concurrent.futures
import contextlib
import threading
import uuid

from harness import check_problem, wait_until

CLIENT_COUNT = 4
CONTENT = b"content"


def list_open_upload_ids(cluster):
    return {file_id for (file_id,) in cluster.query_catalog("SELECT file_id FROM uploads WHERE NOT is_aborted")}


def get_file_id(cluster, path):
    return cluster.query_catalog("SELECT entry_id FROM entries WHERE name = %s", path.rpartition("/")[2])[0][0]


@contextlib.contextmanager
def keep_pool_filled(cluster):
    """Stores files through the first gateway, without retries. Yields the list of their paths."""
    def store_files():
        while not has_ended.is_set():
            cluster.write_file(path := f"/stream/{uuid.uuid4().hex}", path.encode(), endpoint=0)
            paths.append(path)
    has_ended, paths = threading.Event(), []
    with concurrent.futures.ThreadPoolExecutor() as executor:
        clients = [executor.submit(store_files) for _ in range(CLIENT_COUNT)]
        try:
            wait_until(lambda: len(list_open_upload_ids(cluster)) > 2 * CLIENT_COUNT)
            yield paths
        finally:
            has_ended.set()
    for client in clients:
        client.result()


def check_stream(cluster, paths):
    wait_until(lambda: not list_open_upload_ids(cluster))
    for path in paths:
        assert cluster.read_file(path) == path.encode()
    cluster.check_audit()


def test_a_file_gets_an_upload_that_precedes_its_request(cluster):
    def store_pooled_file():
        registered_ids = list_open_upload_ids(cluster)
        cluster.write_file(path := f"/{uuid.uuid4().hex}", CONTENT, endpoint=0)
        return get_file_id(cluster, path) in registered_ids
    with keep_pool_filled(cluster) as paths:
        wait_until(store_pooled_file)
    check_stream(cluster, paths)


def test_the_commit_detects_conflicts_and_repeats(cluster):
    first = cluster.put("/file", CONTENT, headers={"Idempotency-Key": "key"})
    with keep_pool_filled(cluster) as paths:
        for _ in range(5):
            repeat = cluster.put("/file", CONTENT, endpoint=0, headers={"Idempotency-Key": "key"})
            assert (repeat.status_code, repeat.headers["ETag"]) == (201, first.headers["ETag"])
            check_problem(cluster.put("/file", b"other", endpoint=0, headers={"If-None-Match": "*"}), 412)
            check_problem(cluster.put("/file/below", b"other", endpoint=0), 409)
    assert cluster.read_file("/file") == CONTENT
    check_stream(cluster, paths)


def test_no_client_notices_a_fenced_pool(cluster):
    def store_file_after_revocation():
        with keep_pool_filled(cluster) as new_paths:
            pass
        cluster.query_catalog("UPDATE uploads SET revoked_replica_ids = replica_ids")  # As a restart of their nodes.
        cluster.write_file(path := f"/fenced-{len(paths)}", path.encode(), endpoint=0)
        paths.extend([*new_paths, path])
        return "without the upload pool" in cluster.read_log(cluster.get_node_names("buffer")[0])
    paths = []
    wait_until(store_file_after_revocation)  # The pool can expire before the request.
    check_stream(cluster, paths)


def test_the_pool_outlasts_the_loss_of_a_peer(cluster):
    with keep_pool_filled(cluster) as paths:
        cluster.kill(peer := cluster.get_node_names("buffer")[1])
        cluster.start(peer)
        wait_until(lambda: len(list_open_upload_ids(cluster)) > 2 * CLIENT_COUNT)
    check_stream(cluster, paths)


def test_a_repeat_gets_its_first_outcome_if_the_disk_fills_under_a_pooled_upload(cluster):
    first = cluster.put("/file", CONTENT, headers={"Idempotency-Key": "key"})
    with keep_pool_filled(cluster):
        pass
    with cluster.arm_fault_point("disk.full", "error", role="buffer"):
        repeat = cluster.put("/file", CONTENT, endpoint=0, headers={"Idempotency-Key": "key"})
    assert (repeat.status_code, repeat.headers.get("ETag")) == (201, first.headers["ETag"]), repeat.text
