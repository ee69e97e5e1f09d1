"""Another cluster's cartridge or replica file says nothing about the age of the catalog, so it halts no node."""

import shutil

import pytest

from harness import DEFAULT_SETTINGS, wait_until
from test_buffer_recovery import check_contents, list_replica_files, write_files

SETTINGS = {"catalog_members": 1, "tape_servers": 2, "drives": 2, "library_scan_interval_s": 1}
pytestmark = pytest.mark.settings(**SETTINGS)


@pytest.fixture(scope="module")
def other_cluster(make_module_cluster):
    """It is stopped, and has a replica whose id a cluster that was started once cannot have issued."""
    other = make_module_cluster().up(**DEFAULT_SETTINGS | SETTINGS)
    other.down()
    other.up()
    other.write_file("/other", b"other" * 1000, endpoint=0)
    other.wait_until_archived(["/other"])
    other.down()
    return other


@pytest.mark.parametrize("pattern", ["*-000001.*", "*-000001.tape"], ids=["with_memory", "without_memory"])
def test_foreign_cartridge_is_isolated_under_an_alarm(cluster, other_cluster, pattern):
    def list_tapes():
        return [copy["tape"] for copy in cluster.run_fta_json("stat", "/old")["tape_copies"] if copy["is_healthy"]]

    cluster.write_file("/old", b"old")
    cluster.evict(["/old"])
    tape = list_tapes()[0]
    cluster.kill("tape-0")
    library = cluster.library_directories[0]
    for path in other_cluster.library_directories[0].glob(pattern):
        shutil.copy(path, library)
    foreign_content = (library / f"{tape}.tape").read_bytes()
    assert b"other" in foreign_content
    cluster.start("tape-0")
    cluster.write_file("/new", b"new")
    cluster.run_fta("drive", "down", "tape-1-drive-0")
    cluster.stage(["/old"])  # Mounts the cartridge, whose memory can still be the right one's.
    wait_until(lambda: cluster.list_alarm_sources(f"of tape {tape} is another cluster's"), 30)
    cluster.run_fta("drive", "up", "--all")
    cluster.wait_until_archived(["/new"])
    wait_until(lambda: len(set(list_tapes()) - {tape}) == 2, description="the rewrite")
    assert cluster.recall(["/old"]) == {"/old": b"old"}
    wait_until(lambda: cluster.query_catalog("SELECT 1 FROM tapes WHERE name = %s AND is_scratch", tape))
    assert (library / f"{tape}.tape").read_bytes() == foreign_content

    for path in library.glob(f"{tape}.*"):
        path.unlink()
    wait_until(lambda: not cluster.list_alarm_sources("another cluster's"))
    cluster.check_audit()


def test_foreign_replica_is_kept_under_an_alarm(cluster, other_cluster):
    source_directory = other_cluster.get_data_directory("buffer-0")
    [source] = source_directory.glob("replicas/*/*-*")
    destination = cluster.get_data_directory("buffer-0") / source.relative_to(source_directory)
    cluster.kill("buffer-0")
    destination.parent.mkdir(exist_ok=True)
    shutil.copy(source, destination)
    cluster.start("buffer-0")
    wait_until(lambda: cluster.list_alarm_sources("not this cluster's replicas") == {"buffer-0"}, 30)
    cluster.write_file("/file", b"content", endpoint=0)
    cluster.wait_until_archived(["/file"])
    kept_path = cluster.get_data_directory("buffer-0") / "foreign" / source.name
    assert kept_path.read_bytes() == source.read_bytes()
    kept_path.unlink()
    wait_until(lambda: not cluster.list_alarm_sources("not this cluster's replicas"))
    cluster.check_audit()


def test_file_with_the_replica_id_of_another_is_isolated(cluster):
    cluster.run_fta("drive", "down", "--all")
    contents = write_files(cluster, "/file", 4, size=1000, endpoint=0)
    cluster.kill(*cluster.get_node_names("buffer"))
    paths = list_replica_files(cluster, "buffer-0")
    stray_paths = [path.with_name(f"{other.name.split('-')[0]}-{path.name.split('-')[1]}")
                   for path, other in zip(paths, reversed(paths))]
    for path, stray_path in zip(paths, stray_paths):
        shutil.copy(path, stray_path)
    cluster.start("buffer-0")
    cluster.wait_until_healthy("buffer-0")
    check_contents(cluster, contents, endpoint=0)
    assert list_replica_files(cluster, "buffer-0") == paths
    wait_until(lambda: cluster.list_alarm_sources("4 files that are not this cluster's replicas") == {"buffer-0"})
