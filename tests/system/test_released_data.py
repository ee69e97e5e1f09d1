"""The earlier releases' own programs write clusters, which this build must open. `make released-build` builds them."""

import contextlib
import os
import unittest.mock

import pytest

import harness
from backup_harness import destroy_catalog, restore_catalog
from harness import run_fta, wait_until
from test_inventory_changes import start_host
from test_launcher import INVENTORY_HOST

PATRONI_RELEASE, ELECTION_RELEASE = "0d23ab8efc5d", "36844caa1ed0"
PATRONI_SETTINGS = {"catalog_leader_ttl_s": 7, "python_program": "/usr/bin/python3.11", "etcd_program": "/usr/bin/etcd"}
FILE_SIZES = [1, 70_000, 3_000_000]


@pytest.fixture(params=[PATRONI_RELEASE, ELECTION_RELEASE])
def release(request):
    return request.param


def use_released_programs(release):
    bin_directory = harness.REPOSITORY_DIRECTORY / "build/released" / release / "bin"
    assert (bin_directory / "fta").exists(), "run `make released-build`"
    return unittest.mock.patch.object(harness, "BIN_DIRECTORY", bin_directory)


def get_obsolete_settings(release):
    return PATRONI_SETTINGS if release == PATRONI_RELEASE else {}


def get_ports(cluster):
    return {node["name"]: node["port"] for node in cluster.config["cluster"]["nodes"]}


class ReleasedData:
    """Files in every state, an unfinished repack, and a user's token and stage requests. Leaves the drives down."""

    def __init__(self, cluster):
        self.cluster, self.contents = cluster, {}
        self.ports = get_ports(cluster)
        self.endpoints, self.admin_token = cluster.endpoints, cluster.admin_token
        self.token = cluster.create_token("user", "storage.read:/data")
        self.tape_paths, self.pinned_paths, self.recall_paths, self.deleted_paths, self.archived_paths = (
            self.write_files(name) for name in ("tape", "pinned", "recall", "deleted", "archived é%"))
        cluster.evict(self.tape_paths + self.pinned_paths + self.recall_paths + self.deleted_paths[:1])
        cluster.wait_until_archived(list(self.contents))
        self.pin_request_id = cluster.stage(self.pinned_paths)
        cluster.wait_until_staged(self.pin_request_id)

        cluster.run_fta("drive", "down", "--all")
        wait_until(lambda: not cluster.query_catalog("SELECT 1 FROM public.mounts"), description="the last unmount")
        self.repacked_tape_names = self.start_repack(self.tape_paths + self.archived_paths)
        self.recall_request_id = cluster.stage(self.recall_paths)
        self.disk_paths = self.write_files("disk")
        self.deleted_paths += self.write_files("deleted before its archive")
        for path in self.deleted_paths:
            assert cluster.delete(path).status_code == 204
            del self.contents[path]
        cluster.write_file("/data/empty", self.contents.setdefault("/data/empty", b""))
        self.check_states()

    def write_files(self, directory_name):
        contents = {f"/data/{directory_name}/{size}": os.urandom(size) for size in FILE_SIZES}
        for path, content in contents.items():
            self.cluster.write_file(path, content)
        self.contents |= contents
        return list(contents)

    def start_repack(self, paths):
        """Repacks the tapes with the first copies of `paths`, and returns their names once the jobs are queued."""
        cluster = self.cluster
        tape_names = {cluster.run_fta_json("stat", path)["tape_copies"][0]["tape"] for path in paths}
        cluster.run_fta("tape", "repack", *tape_names)
        for jobs in ("archive_jobs WHERE is_repack", "recall_jobs"):
            wait_until(lambda: cluster.query_catalog(f"SELECT 1 FROM public.{jobs}"), description=jobs)
        return tape_names

    def list_tape_names(self, condition):
        return {name for name, in self.cluster.query_catalog(f"SELECT name FROM public.tapes WHERE {condition}")}

    def check_states(self):
        cluster = self.cluster
        assert self.ports.items() <= get_ports(cluster).items() and cluster.endpoints == self.endpoints
        for locality, paths in {"DISK": self.disk_paths, "TAPE": self.tape_paths + self.recall_paths,
                                "DISK_AND_TAPE": self.archived_paths + self.pinned_paths}.items():
            entries = cluster.get_archive_info(paths, token=self.admin_token)
            assert {entry["locality"] for entry in entries} == {locality}
        assert {cluster.get(path).status_code for path in self.deleted_paths} == {404}
        assert cluster.run_fta_json("status")["buffer"]["pinned_files"] == len(self.pinned_paths)
        assert self.list_tape_names("is_repacking AND generation = 1") >= self.repacked_tape_names

    def check_all(self):
        cluster = self.cluster
        self.check_states()
        cluster.run_fta("drive", "up", "--all")
        cluster.wait_until_staged(self.recall_request_id)
        cluster.wait_until_archived(self.disk_paths)
        wait_until(lambda: self.list_tape_names("generation > 1") >= self.repacked_tape_names, description="the repack")
        for path in self.contents.keys() - set(self.tape_paths):
            assert cluster.read_file(path, token=self.token) == self.contents[path]
        cluster.release(self.pin_request_id, self.pinned_paths)
        cluster.release(self.recall_request_id, self.recall_paths)
        wait_until(lambda: cluster.run_fta_json("status")["buffer"]["pinned_files"] == 0, description="no pins")

        self.write_files("new")
        expected_contents = {path: content for path, content in self.contents.items() if content}
        cluster.evict(list(expected_contents))
        assert cluster.recall(list(expected_contents)) == expected_contents
        cluster.check_audit()


@pytest.fixture
def released_data(make_cluster, release):
    """A running cluster of the release, whose catalog and backup have been through a failover."""
    cluster = make_cluster()
    with use_released_programs(release):
        cluster.up("--wait", **harness.DEFAULT_SETTINGS, **get_obsolete_settings(release), backup_nodes=1)
        cluster.kill(primary := cluster.wait_for_leader("catalog"))
        cluster.wait_for_leader("catalog", excluded_name=primary)
        assert (cluster.get_data_directory(primary) / "patroni.yml").exists() == (release == PATRONI_RELEASE)
        return ReleasedData(cluster.up("--wait"))


@pytest.mark.parametrize("stop", ["released_down", "new_down", "crash"])
def test_released_cluster_directory_starts_with_its_data_ports_and_tokens(released_data, release, stop):
    cluster = released_data.cluster
    with contextlib.nullcontext() if stop == "new_down" else use_released_programs(release):
        if stop == "crash":
            cluster.pause(*cluster.get_node_names())
            cluster.kill(*cluster.get_node_names())
        else:
            cluster.down()
    backup_directory = cluster.get_data_directory("backup-0")
    expected_bases = sorted(backup_directory.glob("chain-*/base-*"))
    cluster.up("--wait", **get_obsolete_settings(release))
    released_data.check_all()
    cluster.kill(cluster.wait_for_leader("catalog"))
    cluster.write_file("/after", b"content")

    # The release's base backup, with the WAL of both versions.
    cluster.down()
    assert sorted(backup_directory.glob("chain-*/base-*")) == expected_bases
    destroy_catalog(cluster)
    restore_catalog(cluster, backup_directory)
    assert cluster.up().read_file("/after") == b"content"
    cluster.check_audit()


def test_released_backup_is_restored(released_data, release):
    cluster = released_data.cluster
    with use_released_programs(release):
        cluster.down()
    destroy_catalog(cluster)
    restore_catalog(cluster, cluster.get_data_directory("backup-0"))
    cluster.up("--wait")
    released_data.check_all()


def test_released_inventory_starts_with_its_data_ports_and_tokens(make_cluster, release, tmp_path):
    def start_hosts():
        for index in range(3):
            start_host(tmp_path, index, *["--wait"] * (index == 2))

    settings = {"mount_s": 0.05, "unmount_s": 0.05, "full_locate_s": 0.1, "flush_s": 0.01,
                **get_obsolete_settings(release)}
    (tmp_path / "inventory.toml").write_text(
        'secrets_directory = "secrets"\n[settings]\n' + "".join(f'{key} = "{settings[key]}"\n' for key in settings)
        + "".join(INVENTORY_HOST.format(index=index, address=f"127.93.{os.getpid() % 250}.{index + 1}", port=7400)
                  for index in range(3)))
    hosts = [make_cluster(tmp_path / f"host{index}") for index in range(3)]
    with use_released_programs(release):
        run_fta("cluster", "create-secrets", tmp_path / "secrets")
        start_hosts()
        released_data = ReleasedData(hosts[0])
        for host in hosts:
            host.down()
    start_hosts()
    released_data.check_all()


def test_released_outcomes_and_grace_periods_still_hold(make_cluster, tmp_path):
    def put_file():
        cluster.write_file("/run/file", b"deleted", headers={"Idempotency-Key": "put", "If-None-Match": "*"})

    def delete_directory():
        assert cluster.delete("/run", headers={"Idempotency-Key": "delete", "Depth": "infinity"}).status_code == 204

    cluster = make_cluster()
    with use_released_programs(ELECTION_RELEASE):
        cluster.up(**harness.DEFAULT_SETTINGS)
        put_file()
        cluster.wait_until_archived(["/run/file"])
        delete_directory()
        delete, = cluster.run_fta_json("deletes")
        expected_files = cluster.run_fta_json("deleted-files", delete["delete_id"])
        cluster.down()
    cluster.up().write_file("/run/file", b"new")
    put_file()
    delete_directory()
    cluster.wait_until_archived(["/run/file"])
    assert cluster.read_file("/run/file") == b"new"
    assert cluster.run_fta_json("deleted-files", delete["delete_id"], "--extract", tmp_path) == expected_files
    assert (tmp_path / "run/file").read_bytes() == b"deleted"
