"""Waiting calls, large requests and killed servers do not keep the catalog's backends or memory."""

import contextlib
import pathlib
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness import get_json, wait_until

pytestmark = pytest.mark.settings(catalog_members=1)
MAX_BACKEND_BYTES = 128 << 20


def list_postgres_processes(cluster):
    return psutil.Process(cluster.get_node("catalog-0")["pid"]).children(recursive=True)


def test_directory_deletes_behind_a_long_delete_leave_backends_for_others(cluster):
    tokens = [cluster.create_token(f"user-{index}", "storage.modify:/") for index in range(4)]
    directories = [f"/empty-{index}" for index in range(24)]
    for path in directories:
        assert cluster.request("MKCOL", path).status_code == 201
    with ThreadPoolExecutor(len(directories)) as executor:
        with contextlib.closing(cluster.connect_to_catalog()) as connection:
            connection.cursor().execute("BEGIN; SELECT fta.lock_all_directories()")
            deletes = [executor.submit(cluster.delete, path, token=tokens[index % len(tokens)])
                       for index, path in enumerate(directories)]
            wait_until(lambda: cluster.query_catalog("SELECT 1 FROM pg_locks WHERE waitstart < now() - interval '1 s'"))
            cluster.write_file("/other/file", b"content", timeout=10)
            assert cluster.read_file("/other/file", timeout=10) == b"content"
            assert cluster.delete("/other/file", timeout=10).ok
            assert not any(delete.done() for delete in deletes)
        assert all(delete.result().ok for delete in deletes)


def test_backend_returns_the_memory_of_a_large_request(cluster):
    def get_max_private_bytes():
        sizes = []
        for process in list_postgres_processes(cluster):
            with contextlib.suppress(psutil.NoSuchProcess):
                memory = process.memory_info()
                sizes.append(memory.rss - memory.shared)
        return max(sizes)
    # Session state stands in for the fragmented heap that a request of hundreds of megabytes leaves.
    cluster.query_catalog("""
        CREATE FUNCTION retain_memory() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM set_config('test.ballast', repeat('x', %s), false); RETURN NULL; END $$;
        CREATE TRIGGER retain_memory AFTER INSERT ON delete_log EXECUTE FUNCTION retain_memory()""", MAX_BACKEND_BYTES)
    cluster.write_file("/file", b"content")
    assert get_json(cluster.post_paths("/api/v1/delete", ["/file"]))["deleted_count"] == 1
    wait_until(lambda: get_max_private_bytes() < MAX_BACKEND_BYTES, 20, "the end of the large backend")
    cluster.write_file("/file", b"content")


def test_server_has_no_segment_that_a_kill_would_leave_in_dev_shm(cluster):
    cluster.write_file("/file", b"content")
    mapped_paths = set()
    for process in list_postgres_processes(cluster):
        with contextlib.suppress(psutil.NoSuchProcess):
            mapped_paths |= {pathlib.Path(mapping.path) for mapping in process.memory_maps()}
    assert any(path.name == "postgres" for path in mapped_paths)
    assert [path for path in mapped_paths if path.is_relative_to("/dev/shm")] == []
