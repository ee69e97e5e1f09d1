"""A single PostgreSQL server with the catalog's SQL, for tests that control transactions directly."""

import itertools
import json
import os
import shutil
import subprocess
import tempfile
import uuid

import pytest

from catalog_session import SOURCE_DIRECTORY, Session

POSTGRES_BIN = "/usr/lib/postgresql/15/bin/"


class Catalog(Session):
    """A catalog with two buffer nodes, a leader, and two libraries of one drive, which the test plays."""

    def __init__(self, socket_directory, database):
        super().__init__(socket_directory, database)
        self.open_session = lambda: Session(socket_directory, database)
        self.counter = itertools.count(1)
        self.buffers = [self.register(f"buffer-{index}", "buffer") for index in range(2)]
        for node in self.buffers:
            self.require("mark_node_ready", incarnation=node["incarnation"])
        self.term = self.require("acquire_leadership", **self.register("scheduler", "scheduler"))["term"]
        self.servers = [self.register(f"tape-{index}", "tape") for index in range(2)]
        for index, server in enumerate(self.servers):
            server.update(self.require(
                "register_drives", incarnation=server["incarnation"], library=f"L{index}", failure_domain=f"L{index}",
                pool=f"pool-{index}", tape_count=3, tape_capacity_bytes=10**6, drive_names=[f"drive-{index}"]))

    def register(self, name, role):
        return self.require("register_node", name=name, role=role, url="", failure_domain=name,
                            process_token=uuid.uuid4().hex)

    def generate_id(self):
        return self.buffers[0]["incarnation"] << 36 | next(self.counter)

    @staticmethod
    def create_identity():
        return {"user": "user", "key": uuid.uuid4().hex, "is_client_key": True}

    def begin_upload(self, path):
        """Returns the request of the commit."""
        request = {"identity": self.create_identity(), "path": path, "may_replace": True, "size": 100, "adler32": 7,
                   "file_id": self.generate_id(), "incarnation": self.buffers[0]["incarnation"],
                   "replicas": [{"replica_id": self.generate_id(), "node_id": node["node_id"]}
                                for node in self.buffers]}
        self.require("begin_upload", **request)
        return request

    def put(self, path):
        return self.require("commit_upload", **self.begin_upload(path))["file_id"]

    def delete(self, path):
        self.require("delete_entry", identity=self.create_identity(), path=path, is_recursive=True)

    def look_up(self, path):
        return self.call("look_up_entry", path=path, include_details=True)

    def mount(self, tape_id, kind, is_repack=False):
        server = self.servers[(tape_id - 1) // 3]
        self.require("apply_decisions", term=self.term, library_costs=[], mounts=[
            {"drive_id": server["drive_ids"][0], "tape_id": tape_id, "kind": kind, "is_repack": is_repack}])
        (order,) = self.require("sync_drives", incarnation=server["incarnation"], statuses=[])
        return order | self.require("begin_mount", mount_id=order["mount_id"])

    def unmount(self, mount, is_tape_full=False):
        self.require("end_mount", mount_id=mount["mount_id"], status={}, is_tape_full=is_tape_full,
                     is_tail_erased=True, is_verified=False, error="", retry_delay_s=0)

    def claim(self, mount, **overrides):
        return self.require("claim_archive_jobs", **{
            "mount_id": mount["mount_id"], "claim_id": self.generate_id(), "max_bypass_s": 10, "max_file_count": 100,
            "min_bytes": 10**5, "max_bytes": 10**5, "tape_free_bytes": 10**6, "framing_bytes": 0, "framing_ratio": 0,
            **overrides})

    def write_jobs(self, mount):
        """Claims the queue, and returns the request that records it."""
        start = mount["tape"]["end_position"]
        segments = [job | {"position": start + 10 + 200 * index, "length": 200}
                    for index, job in enumerate(self.claim(mount)["jobs"])]
        return {"mount_id": mount["mount_id"], "generation": mount["tape"]["generation"], "start_position": start,
                "end_position": start + 10 + 200 * len(segments), "segments": segments}

    def archive(self, tape_ids=(1, 4), is_repack=False):
        for tape_id in tape_ids:
            mount = self.mount(tape_id, "write", is_repack)
            self.require("record_segments", **self.write_jobs(mount))
            self.unmount(mount)

    def confirm_read_backs(self):
        """Plays the verify mounts that are requested, which find every segment intact, and runs the maintenance."""
        for (tape_id,) in self.query("SELECT tape_id FROM described_tapes WHERE has_read_backs"):
            mount = self.mount(tape_id, "verify")
            segments = self.require("list_segments", tape_id=tape_id, start_position=0, selects_read_backs=True)
            self.require("end_mount", mount_id=mount["mount_id"], status={}, is_tape_full=False, is_tail_erased=False,
                         error="", read_back_positions=[segment["position"] for segment in segments])
        self.maintain()

    def repack_tape(self, name):
        """Requests the repack as an operator, and admits it as the leader."""
        self.require("repack_tapes", names=[name])
        self.admit_repacks()

    def admit_repacks(self):
        self.require("apply_decisions", term=self.term, library_costs=[], mounts=[], repack_tape_ids=self.get_value(
            "SELECT ARRAY(SELECT tape_id FROM tapes WHERE is_repack_requested)"))

    def build_eviction(self, node_index):
        node = self.buffers[node_index]
        return {"incarnation": node["incarnation"],
                "replicas": self.require("list_replicas", node_id=node["node_id"], limit=100)}

    def evict_all(self):
        return [state for index in range(2) for state in self.require("evict_replicas", **self.build_eviction(index))]

    def publish(self, file_id, node_index=0):
        self.require("publish_replica", incarnation=self.buffers[node_index]["incarnation"],
                     replica_id=self.generate_id(), file_id=file_id, size=100, adler32=7)

    @staticmethod
    def build_stage(*paths):
        return {"request_id": uuid.uuid4().hex, "user": "user", "request_file_count": len(paths),
                "files": [{"path": path, "pin_lifetime_s": 1000} for path in paths]}

    def stage(self, *paths):
        request = self.build_stage(*paths)
        self.require("stage_files", **request)
        return request["request_id"]

    def get_stage_states(self, request_id):
        page = self.require("get_stage_request", request_id=request_id, user="user", limit=100)
        return {file["path"]: file["state"] for file in page["files"]}

    def store_report(self, node, report):
        self.query("UPDATE incarnations SET report = %s WHERE incarnation = %s", json.dumps(report),
                   node["incarnation"])

    def set_pin_limit(self, limit_bytes):
        self.store_report(self.buffers[0], {"buffer": {"recall_limit_bytes": limit_bytes}})
        total_bytes = self.get_value("SELECT sum((report#>'{buffer,recall_limit_bytes}')::bigint) FROM node_reports")
        self.require("get_scheduler_view", term=self.term, last_tick=0, pin_limit_bytes=int(total_bytes))

    def maintain(self):
        for function in ("purge_deleted", "sweep_repairs", "sweep_repacks", "sweep_classes", "reclaim_tapes",
                         "expire_pins", "grant_pins", "reassign_recalls", "fail_unloadable_recalls",
                         "purge_removed_nodes"):
            while self.require(function, term=self.term, limit=2)["item_count"]:
                pass


@pytest.fixture(scope="session")
def socket_directory():
    directory = tempfile.mkdtemp(prefix="fta-catalog-")
    user = "postgres" if os.geteuid() == 0 else None
    if user:
        shutil.chown(directory, user)

    def run_program(name, *arguments):
        subprocess.run([POSTGRES_BIN + name, "-D", f"{directory}/data", *arguments], user=user, cwd=directory,
                       check=True, stdout=subprocess.DEVNULL)

    run_program("initdb", "-U", "fta", "-E", "UTF8", "--locale=C", "--no-sync")
    run_program("pg_ctl", "start", "-l", f"{directory}/log", "-o",
                f"-k {directory} -h '' -F -c track_commit_timestamp=on")
    try:
        Session(directory, "postgres").query("CREATE DATABASE empty_catalog")
        session = Session(directory, "empty_catalog")
        for path in sorted(SOURCE_DIRECTORY.glob("migrations/*.sql")):
            session.query(path.read_text())
        session.query("CREATE SCHEMA fta")
        for path in sorted(SOURCE_DIRECTORY.glob("functions/*.sql")):
            session.query(path.read_text())
        session.query("SELECT initialize_cluster('c1', 2)")
        session.connection.close()
        yield directory
    finally:
        run_program("pg_ctl", "stop", "-m", "immediate")
        shutil.rmtree(directory)


@pytest.fixture
def catalog(socket_directory):
    database = "test_" + uuid.uuid4().hex
    Session(socket_directory, "postgres").query(f"CREATE DATABASE {database} TEMPLATE empty_catalog")
    catalog = Catalog(socket_directory, database)
    yield catalog
    assert catalog.require("check_invariants")["violations"] is None
