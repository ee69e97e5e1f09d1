"""Class migration, retirement of media and the recovery of deleted files, while users write, recall and delete."""

import concurrent.futures
import contextlib
import random
import threading

import pytest

from harness import ARCHIVED_LOCALITIES, check_problem, wait_until
from test_tape_recovery import count_tapes_containing, flip_bit, get_copies

pytestmark = pytest.mark.settings(catalog_members=1, tape_capacity_bytes="1MB", tapes=60)


@contextlib.contextmanager
def run_user_load(cluster, archived_paths=()):
    """Writes, recalls and deletes files below /load, and checks that `archived_paths` stay archived."""
    def run_users():
        while True:
            contents = write_files(cluster, "/load", 3, 500)
            evict_files(cluster, list(contents))
            assert cluster.recall(list(contents)) == contents
            assert cluster.delete("/load/0").status_code == 204
            cluster.run_fta("mv", "/load", f"/loaded-{random.getrandbits(64)}")
            for entry in cluster.get_archive_info(list(archived_paths)) if archived_paths else []:
                assert entry["locality"] in ARCHIVED_LOCALITIES
            if should_stop.is_set():
                return

    should_stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(run_users)
        try:
            yield
        finally:
            should_stop.set()
        future.result()


def write_files(cluster, directory, file_count, size=50_000):
    contents = {f"{directory}/{index}": random.randbytes(size) for index in range(file_count)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    return contents


def evict_files(cluster, paths):
    """Unlike Cluster.evict it releases repeatedly, because a repack can recall a file again."""
    def try_eviction():
        cluster.release("none", paths)
        return all(entry["locality"] == "TAPE" for entry in cluster.get_archive_info(paths))
    wait_until(try_eviction, description=f"the eviction of {paths[:5]}")


def get_failure(cluster, *arguments):
    result = cluster.run_fta(*arguments, check=False)
    assert result.returncode == 1, result
    return result.stderr


def get_tape_states(cluster, *arguments):
    return {tape["name"]: tape["state"] for tape in cluster.run_fta_json("tape", "ls", *arguments)}


def retire_tapes(cluster, *names):
    cluster.run_fta("tape", "retire", *names)
    wait_until(lambda: set(get_tape_states(cluster, *names).values()) == {"retired"}, description="the retirement")


def create_pool(cluster, name, library, tape_count):
    cluster.run_fta("pool", "create", name)
    return cluster.run_fta_json("tape", "add", "--library", library, "--pool", name, "--count", tape_count)


def get_delete_id(cluster, path):
    return cluster.run_fta_json("deletes", path)[0]["delete_id"]


def read_tree(root):
    return {f"/{path.relative_to(root)}": path.read_bytes() for path in root.rglob("*") if path.is_file()}


def test_migration_to_new_pools_survives_a_restart(cluster):
    contents = write_files(cluster, "/data", 25) | write_files(cluster, "/data/sub", 25)
    cluster.write_file("/data/empty", b"")
    evict_files(cluster, list(contents))
    new_tapes = [create_pool(cluster, f"new-{index}", f"library-{index}", 10) for index in range(2)]
    cluster.run_fta("class", "define", "new", "new-1", "new-0")
    cluster.run_fta("class", "set", "/data", "new")
    wait_until(lambda: cluster.run_fta_json("status")["classes"]["mismatched_files"] == 51)
    assert "51 files (2.50 MB) not in their directory's class" in cluster.run_fta("status").stdout
    assert "no storage class" in get_failure(cluster, "class", "migrate", "/data", "missing")

    drives = [drive["name"] for drive in cluster.run_fta_json("drive", "ls") if drive["library"] == "library-1"]
    cluster.run_fta("drive", "down", *drives)
    migration_id = cluster.run_fta_json("class", "migrate", "/data", "new", "--no-wait")["migration_id"]
    wait_until(lambda: len(get_copies(cluster, "/data/0")) == 3, description="the first new copy")
    waited = cluster.run_fta("class", "migrate", "/data", "new", "--timeout=1s", check=False)
    assert waited.returncode == 75 and "50 (2.50 MB) pending" in waited.stderr
    cluster.kill(*cluster.get_node_names())
    cluster.up()
    assert cluster.run_fta_json("stat", "/data/0")["storage_class"] == "default"

    with run_user_load(cluster, contents):
        cluster.run_fta("drive", "up", "--all")
        wait_until(lambda: cluster.run_fta_json("class", "migrations")[0]["state"] == "finished", 120)
    (migration,) = cluster.run_fta_json("class", "migrations")
    assert (migration["migration_id"], migration["migrated_files"], migration["pending_files"]) == (migration_id, 51, 0)
    wait_until(lambda: not any(cluster.run_fta_json("status")["classes"].values()))
    for path in contents:
        first_copy, second_copy = get_copies(cluster, path)
        assert first_copy.tape in new_tapes[1] and second_copy.tape in new_tapes[0]
    evict_files(cluster, list(contents))
    assert cluster.recall(list(contents)) == contents
    cluster.check_audit()


@pytest.mark.settings(delete_grace_fraction=0)
def test_retired_tapes_are_emptied_and_never_written_again(cluster):
    contents = write_files(cluster, "/data", 30)
    evict_files(cluster, list(contents))
    old_tape, broken_tape = (copy.tape for copy in get_copies(cluster, "/data/0"))
    with run_user_load(cluster, list(contents)):
        assert "is not empty" in get_failure(cluster, "tape", "remove", old_tape)
        retire_tapes(cluster, old_tape)
        assert count_tapes_containing(cluster, contents["/data/0"]) == 2
        cluster.run_fta("tape", "disable", broken_tape)
        retire_tapes(cluster, broken_tape)
        contents |= write_files(cluster, "/later", 30)
        evict_files(cluster, list(contents))
    assert set(get_tape_states(cluster, old_tape, broken_tape).values()) == {"retired"}
    assert cluster.run_fta_json("tape", "ls", broken_tape)[0]["oldest_delete_at_s"] is None
    cluster.run_fta("tape", "remove", old_tape, broken_tape)
    assert not {old_tape, broken_tape} & set(get_tape_states(cluster))
    assert cluster.run_fta_json("tape", "add", "--library=library-0", "--count=1") == ["library-0-000031"]
    assert cluster.recall(list(contents)) == contents
    cluster.check_audit()


@pytest.mark.settings(delete_grace_fraction=0)
def test_library_and_its_pool_are_removed_after_a_migration(cluster):
    assert "no pool named" in get_failure(cluster, "tape", "add", "--library=library-0", "--pool=pol-0", "--count=1")
    contents = write_files(cluster, "/data", 10)
    evict_files(cluster, list(contents))
    cluster.run_fta("class", "define", "single", "pool-0")
    with run_user_load(cluster, contents):
        for name, copy_count in [("single", 1), ("default", 2), ("single", 1)]:
            assert cluster.run_fta_json("class", "migrate", "/", name)["state"] == "finished"
            assert {len(get_copies(cluster, path)) for path in contents} == {copy_count}
        assert "has 30 tapes" in get_failure(cluster, "pool", "remove", "pool-1")
        names = list(get_tape_states(cluster, "--pool=pool-1"))
        retire_tapes(cluster, *names)
        cluster.run_fta("tape", "remove", *names)
        cluster.request("MKCOL", "/old")
        cluster.run_fta("class", "set", "/old", "default")
        assert "in the class of /old" in get_failure(cluster, "pool", "remove", "pool-1")
        cluster.run_fta("class", "set", "/old")
        cluster.run_fta("pool", "remove", "pool-1")
        assert "2 drives" in get_failure(cluster, "library", "remove", "library-1")
        servers = {drive["node"] for drive in cluster.run_fta_json("drive", "ls") if drive["library"] == "library-1"}
        cluster.kill(*servers)
        wait_until(lambda: cluster.run_fta("node", "remove", *servers, check=False).returncode == 0)
        cluster.run_fta("library", "remove", "library-1")
    listed_names = [row["name"] for noun in ("pool", "class", "library") for row in cluster.run_fta_json(noun, "ls")]
    assert listed_names == ["pool-0", "single", "library-0"]
    wait_until(lambda: cluster.run_fta_json("status")["alarms"] == [])
    assert cluster.recall(list(contents)) == contents
    cluster.check_audit()


def test_wrong_delete_is_listed_and_extracted(cluster, tmp_path):
    written = write_files(cluster, "/staging", 30) | write_files(cluster, "/staging/a 'b'/ü%20", 30)
    evict_files(cluster, list(written))
    cluster.run_fta("mv", "/staging", "/data")  # The tapes have the old paths.
    contents = {path.replace("/staging", "/data"): content for path, content in written.items()}
    copies = {path: get_copies(cluster, path) for path in contents}
    contents |= write_files(cluster, "/data/empty", 1, 0)
    with run_user_load(cluster):
        cluster.run_fta("rm", "-r", "/data")
        tapes = {copy.tape for file_copies in copies.values() for copy in file_copies}
        cluster.run_fta("tape", "repack", *tapes)  # Some also hold files of the load.
        wait_until(lambda: set(get_tape_states(cluster, *tapes).values()) == {"scratch"})
        evict_files(cluster, list(write_files(cluster, "/later", 45)))
        delete_id = get_delete_id(cluster, "/data")
        listed = {file["path"]: file["copies"] for file in cluster.run_fta_json("deleted-files", delete_id)}
        assert listed == {path: [{"tape": copy.tape, "position": copy.position} for copy in copies.get(path, [])]
                          for path in contents}
        for copy in [copies["/data/0"][0], *copies["/data/1"]]:
            flip_bit(cluster, copy.tape, copy.position + copy.length // 2)
        extraction = cluster.run_fta("deleted-files", delete_id, "--extract", tmp_path, check=False)
    assert extraction.returncode != 0 and "/data/1" in extraction.stderr
    assert read_tree(tmp_path) == {path: content for path, content in contents.items() if path != "/data/1"}
    assert cluster.get("/data/0").status_code == 404
    target = f"/api/admin/deleted-copies/{copy.tape}/{copy.position}/"
    check_problem(cluster.get(target + "1", token=cluster.create_token("user", "storage.read:/")), 403)
    check_problem(cluster.get(target + "1"), 404, "no longer holds")
    check_problem(cluster.get(target + "x"), 400)
    assert "no delete with id" in get_failure(cluster, "deleted-files", 10**9)


def test_extraction_refuses_a_live_file(cluster):
    contents = write_files(cluster, "/data", 1)
    evict_files(cluster, list(contents))
    copy = get_copies(cluster, "/data/0")[0]
    [[file_id]] = cluster.query_catalog("SELECT file_id FROM files")
    target = f"/api/admin/deleted-copies/{copy.tape}/{copy.position}/{file_id}"
    token = cluster.create_token("operator", "fta.admin")
    check_problem(cluster.get(target, token=token), 403, "is not deleted")
    assert cluster.delete("/data/0").ok
    assert cluster.get(target, token=token).content == contents["/data/0"]


def test_read_error_of_a_deleted_copy_is_retryable(cluster):
    contents = write_files(cluster, "/data", 1)
    evict_files(cluster, list(contents))
    copy = get_copies(cluster, "/data/0")[0]
    [[file_id]] = cluster.query_catalog("SELECT file_id FROM files")
    target = f"/api/admin/deleted-copies/{copy.tape}/{copy.position}/{file_id}"
    cluster.run_fta("drive", "down", "--all")
    assert cluster.delete("/data/0").ok
    with cluster.arm_fault_point("disk.read_error", "error", "tape"):
        assert cluster.get(target).json()["retryable"]
    assert cluster.get(target).content == contents["/data/0"]


def test_deleted_lists_and_replaced_files_are_extracted(cluster, tmp_path):
    contents = write_files(cluster, "/a", 3) | write_files(cluster, "/b", 3)
    evict_files(cluster, list(contents))
    cluster.run_fta("rm", "--from-file", "-", input="/a/0\n/b/1\n")
    assert cluster.delete("/b/2").ok and cluster.put("/a/2", b"new").ok
    delete_ids = [get_delete_id(cluster, path) for path in ("/a/0", "/a/2")]
    cluster.run_fta("deleted-files", *delete_ids, "--extract", tmp_path)
    assert read_tree(tmp_path) == {path: contents[path] for path in ("/a/0", "/b/1", "/a/2")}


def test_repeated_extraction_duplicates_and_overwrites_nothing(cluster, tmp_path):
    contents = write_files(cluster, "/data", 3, 700_000) | write_files(cluster, "/data/empty", 1, 0)
    cluster.wait_until_archived(list(contents)[:3])
    cluster.run_fta("rm", "-r", "/data")
    delete_id = get_delete_id(cluster, "/data")
    file_ids = {file["path"]: file["file_id"] for file in cluster.run_fta_json("deleted-files", delete_id)}
    other_content = contents["/data/0"][:-1] + bytes([contents["/data/0"][-1] ^ 1])
    (tmp_path / "data").mkdir()
    (tmp_path / "data/0").write_bytes(other_content)
    (tmp_path / "data/1").symlink_to("absent")
    expected = contents | {f"{path}.{file_ids[path]}": contents[path] for path in ("/data/0", "/data/1")}
    expected["/data/0"] = other_content
    del expected["/data/1"]
    for _ in range(3):
        cluster.run_fta("deleted-files", delete_id, "--extract", tmp_path)
        assert read_tree(tmp_path) == expected and (tmp_path / "data/1").is_symlink()


def test_deleted_files_are_extracted_from_a_tape_that_was_retired_without_an_erase(cluster, tmp_path):
    contents = write_files(cluster, "/data", 3)
    evict_files(cluster, list(contents))
    tapes = {copy.tape for path in contents for copy in get_copies(cluster, path)}
    cluster.run_fta("rm", "-r", "/data")
    delete_id = get_delete_id(cluster, "/data")
    listed = cluster.run_fta_json("deleted-files", delete_id)
    cluster.run_fta("tape", "disable", *tapes)
    retire_tapes(cluster, *tapes)
    assert cluster.run_fta_json("deleted-files", delete_id) == listed
    cluster.run_fta("deleted-files", delete_id, "--extract", tmp_path)
    assert read_tree(tmp_path) == contents
    cluster.run_fta("tape", "remove", *tapes)
    assert [file["copies"] for file in cluster.run_fta_json("deleted-files", delete_id)] == [[]] * 3


@pytest.mark.settings(tapes=10)
def test_short_pool_overwrites_deleted_files_in_their_grace_period(cluster):
    for directory in ("/first", "/second"):
        cluster.wait_until_archived(list(write_files(cluster, directory, 60)))
        cluster.run_fta("rm", "-r", directory)
    files = cluster.run_fta_json("deleted-files", get_delete_id(cluster, "/first"))
    assert len(files) == 60 and any(len(file["copies"]) < 2 for file in files)
