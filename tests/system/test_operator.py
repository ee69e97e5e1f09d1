"""The operator's commands, the metrics and the alert rules."""

import os
import re
import subprocess

import pytest

from harness import BIN_DIRECTORY, REPOSITORY_DIRECTORY, check_problem, run_fta, wait_until

pytestmark = pytest.mark.settings(catalog_members=1)


def get_status(cluster):
    return cluster.run_fta_json("status")


@pytest.mark.settings(catalog_members=3)
def test_absent_catalog_member_raises_an_alarm(cluster):
    def list_messages():
        return [alarm["message"] for alarm in get_status(cluster)["alarms"] if "catalog members" in alarm["message"]]
    wait_until(lambda: not list_messages())
    name = cluster.wait_for_leader("catalog")
    cluster.kill(name)
    wait_until(lambda: any(message.startswith("2 of 3 catalog members") for message in list_messages()))
    cluster.start(name)
    wait_until(lambda: not list_messages())


def get_wait_codes(cluster, path):
    return {reason["job"]: reason["code"] for reason in cluster.run_fta_json("explain", path)}


def get_tape_names(cluster, path):
    return [copy["tape"] for copy in cluster.run_fta_json("stat", path)["tape_copies"]]


def get_failure(cluster, *arguments):
    result = cluster.run_fta(*arguments, check=False, stdin=subprocess.DEVNULL)
    assert result.returncode == 1, result
    return result.stderr


def test_status_and_explain_follow_a_file(cluster):
    assert cluster.run_fta_json("drive", "down", "--all") == {"item_count": 4}
    for name in "abc":
        cluster.write_file(f"/run/{name}", os.urandom(1000))
    status = get_status(cluster)
    assert (status["buffer"]["unarchived_bytes"], status["queues"]["archive_jobs"]) == (3000, 6)
    assert status["buffer"]["capacity_bytes"] == 3 * 10**9 and status["buffer"]["oldest_unarchived_age_s"] > 0
    assert (status["drives"]["usable_count"], status["tape"]["mount_count"]) == (0, 0)
    assert [(queue["name"], queue["job_count"]) for queue in cluster.run_fta_json("queue", "ls")] == [
        ("pool-0", 3), ("pool-1", 3)]
    assert get_wait_codes(cluster, "/run/a") == {"archive copy 1": "no_drive", "archive copy 2": "no_drive"}

    cluster.run_fta("drive", "up", *[drive["name"] for drive in cluster.run_fta_json("drive", "ls")])
    cluster.evict(["/run/a", "/run/b", "/run/c"])
    status = get_status(cluster)
    assert (status["tape"]["live_bytes"], status["queues"]["archive_jobs"]) == (6000, 0)
    assert status["buffer"]["oldest_unarchived_age_s"] is None and get_wait_codes(cluster, "/run/a") == {}
    mount_count = wait_until(lambda: (count := get_status(cluster)["tape"]["mount_count"]) >= 2 and count)
    cluster.kill(*cluster.get_node_names("tape"))
    cluster.up()
    assert get_status(cluster)["tape"]["mount_count"] >= mount_count

    cluster.run_fta("drive", "down", "--all")
    request_id = cluster.stage(["/run/a"], token=cluster.create_token("ada", "storage.stage:/"))
    assert get_status(cluster)["queues"]["recall_jobs"] == 1
    assert get_wait_codes(cluster, "/run/a") == {"recall": "no_drive"}
    (request,) = cluster.run_fta_json("queue", "requests")
    assert (request["request_id"], request["user"], request["waiting_count"]) == (request_id, "ada", 1)
    cluster.run_fta("queue", "cancel", request_id)
    assert get_status(cluster)["queues"]["recall_jobs"] == 0

    cluster.run_fta("rm", "/run/a")
    assert get_status(cluster)["reclaim"]["oldest_delete_age_s"] is not None
    wait_until(lambda: get_status(cluster)["tape"]["dead_bytes"] == 2000)


def test_tapes_are_disabled_repacked_and_dumped(cluster, tmp_path):
    contents = {"/run/a b": os.urandom(600_000), "/run/sub/c": os.urandom(10)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    cluster.evict(list(contents))
    tape_names = get_tape_names(cluster, "/run/a b")
    cluster.run_fta("tape", "disable", *tape_names)
    request_id = cluster.stage(["/run/a b"])
    assert get_wait_codes(cluster, "/run/a b") == {"recall": "tape_disabled"}
    (queue,) = cluster.run_fta_json("queue", "ls")
    (other_name,) = set(tape_names) - {queue["name"]}
    cluster.run_fta("tape", "enable", other_name)
    cluster.wait_until_staged(request_id)
    assert cluster.run_fta_json("tape", "ls", queue["name"])[0]["state"] == "disabled"

    cluster.run_fta("tape", "repack", other_name)
    wait_until(lambda: cluster.run_fta_json("tape", "ls", other_name)[0]["state"] == "scratch")
    copy = cluster.run_fta_json("stat", "/run/a b")["tape_copies"][tape_names.index(other_name)]
    assert copy["tape"] != other_name
    cluster.run_fta("audit", "--deep")

    cluster.down()
    tape_path = cluster.library_directories[tape_names.index(other_name)] / (copy["tape"] + ".tape")
    assert "600 kB" in run_fta("tape", "dump", tape_path, "/run/a b", "--extract", tmp_path / "intact").stdout
    assert [path.read_bytes() for path in (tmp_path / "intact/run").iterdir()] == [contents["/run/a b"]]
    assert ".memory has no tape label" in run_fta("tape", "dump", tape_path.with_suffix(".memory"), check=False).stderr
    with open(tape_path, "r+b") as tape:
        tape.seek(copy["position"] + 400_000)
        tape.write(b"damaged!")
    result = run_fta("tape", "dump", tape_path, "/run/a b", "--extract", tmp_path / "damaged", check=False)
    assert result.returncode == 1 and "/run/a b" in result.stderr and not list((tmp_path / "damaged/run").iterdir())


def test_lost_tapes_are_reported(cluster):
    cluster.write_file("/lost", os.urandom(1000))
    cluster.evict(["/lost"])
    cluster.kill(*cluster.get_node_names("tape"))
    for directory in cluster.library_directories:
        for tape_path in directory.glob("*.tape"):
            tape_path.unlink()
    cluster.up()
    assert cluster.run_fta_json("audit", check=False)["violations"] and get_failure(cluster, "audit")
    wait_until(lambda: get_status(cluster)["tape"]["lost_file_count"] == 1)
    assert get_status(cluster)["tape"]["damaged_copy_count"] == 2
    assert "ALARM" in cluster.run_fta("status").stdout


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_audit_of_an_unreachable_node_is_incomplete(cluster, action):
    getattr(cluster, action)("tape-0")
    assert cluster.run_fta_json("audit")["is_complete"]  # Its library has another server.
    getattr(cluster, action)("buffer-1")
    environment = {"FTA_ENDPOINT": cluster.endpoints[0], "BEARER_TOKEN": cluster.admin_token}
    result = run_fta("audit", check=False, env=environment)
    assert result.returncode == 75 and "not audited: buffer-1" in result.stderr
    wait_until(lambda: {"source": "buffer-1", "message": "the node is down"} in get_status(cluster)["alarms"])


def test_interrupted_audit_is_cancelled_on_every_node(cluster):
    paths = [f"/audited/{index}" for index in range(60)]
    for path in paths:
        cluster.write_file(path, b"content")
    cluster.wait_until_archived(paths)

    def list_checked_counts():
        logs = "".join(map(cluster.read_log, names))
        return [int(count) for count in re.findall(r"audit is incomplete: cancelled at checked_count=(\d+)", logs)]

    def count_cancelling_nodes():
        return sum("cancelling /api/internal/audit" in cluster.read_log(name) for name in names)

    names = cluster.get_node_names("buffer") + cluster.get_node_names("tape")
    part_count = len(cluster.get_node_names("buffer")) + len(cluster.library_directories)
    with cluster.arm_fault_point("disk.read_error", "pause", node_names=names) as first_read:
        with subprocess.Popen([BIN_DIRECTORY / "fta", "audit", "--deep", "--dir", cluster.directory]) as audit:
            try:
                wait_until(lambda: len(first_read.get_reached_nodes()) >= part_count, description="the first reads")
            finally:
                audit.terminate()  # A test run in the background of a shell inherits an ignored SIGINT.
        wait_until(lambda: count_cancelling_nodes() == part_count, description="the cancellation on each node")
    wait_until(lambda: len(list_checked_counts()) == part_count, description="the end of each node's audit")
    assert max(list_checked_counts()) < 10  # A complete audit checks about 40 replicas or 60 segments.
    cluster.check_audit()


def test_drained_node_holds_nothing(cluster):
    def get_states():
        return {node["name"]: node["state"] for node in cluster.run_fta_json("node", "ls")}

    paths = [f"/drain/{index}" for index in range(12)]
    for path in paths:
        cluster.write_file(path, path.encode(), endpoint=0)
    wait_until(lambda: get_status(cluster)["buffer"]["used_bytes"] >= 2 * len("".join(paths)))
    cluster.run_fta("node", "drain", "buffer-0")
    wait_until(lambda: get_states()["buffer-0"] == "drained")
    assert not cluster.query_catalog("SELECT 1 FROM replicas JOIN nodes USING (node_id) WHERE name = 'buffer-0'")
    assert cluster.recall(paths) == {path: path.encode() for path in paths}
    cluster.run_fta("node", "undrain", "buffer-0")
    assert get_states()["buffer-0"] == "up"
    assert 'no buffer node named "tape-0"' in get_failure(cluster, "node", "drain", "tape-0")


def test_draining_node_that_dies_during_its_restart_is_not_drained(cluster):
    cluster.run_fta("drive", "down", "--all")
    cluster.write_file("/file", b"content", endpoint=1)
    cluster.run_fta("node", "drain", "buffer-1")
    cluster.kill("buffer-1")
    with cluster.arm_fault_point("inventory.before_ready", "crash", node_names=["buffer-1"]) as point:
        cluster.start("buffer-1")
        point.wait_until_reached()
        wait_until(lambda: cluster.query_catalog("SELECT NOT is_alive FROM nodes WHERE name = 'buffer-1'")[0][0])
        assert not cluster.run_fta_json("audit", check=False)["is_complete"]
        assert {"source": "buffer-1", "message": "the node is down"} in get_status(cluster)["alarms"]


def test_storage_class_selects_the_pools(shared_cluster):
    cluster = shared_cluster
    add_tapes = ["tape", "add", "--library=library-0"]
    cluster.run_fta("pool", "create", "cold")
    added_names = cluster.run_fta_json(*add_tapes, "--pool=cold", "--count=8", "--capacity=2GB")
    tapes = cluster.run_fta_json("tape", "ls", "--pool", "cold")
    assert [(tape["name"], tape["capacity_bytes"]) for tape in tapes] == [(name, 2 * 10**9) for name in added_names]
    assert "share the failure domain" in get_failure(cluster, "class", "define", "unsafe", "cold", "pool-0")
    assert "different pool" in get_failure(cluster, "class", "define", "unsafe", "cold", "cold")
    assert "share the failure domain" in get_failure(cluster, *add_tapes, "--pool=pool-1", "--count=1")
    cluster.run_fta("class", "define", "single", "cold")
    assert "cannot change" in get_failure(cluster, "class", "define", "single", "pool-1")
    assert cluster.run_fta_json("class", "ls") == [
        {"name": "default", "pools": ["pool-0", "pool-1"]}, {"name": "single", "pools": ["cold"]}]

    cluster.request("MKCOL", "/cold")
    cluster.run_fta("class", "set", "/cold", "single")
    cluster.write_file("/cold/sub/file", b"content")
    cluster.wait_until_archived(["/cold/sub/file"])
    (tape_name,) = get_tape_names(cluster, "/cold/sub/file")
    assert tape_name in added_names


def test_repeated_tape_add_adds_once(shared_cluster):
    def add_tape():
        return shared_cluster.request("POST", "/api/admin/add_blank_tapes", headers={"Idempotency-Key": "once"},
                                      json={"library": "library-1", "tape_count": 1}).json()
    assert add_tape() == add_tape() == ["library-1-000021"]


def test_protected_directory_and_delete_log(shared_cluster):
    cluster = shared_cluster
    cluster.write_file("/lab/raw/file", b"first")
    assert cluster.run_fta_json("protect", "/lab/raw") == ["/lab/raw"]
    for arguments in (["rm", "/lab/raw/file"], ["rm", "-r", "/lab"], ["mv", "/lab/raw", "/elsewhere"],
                      ["put", "--force", __file__, "/lab/raw/file"]):
        assert "protected" in get_failure(cluster, *arguments)
    assert cluster.read_file("/lab/raw/file") == b"first"
    assert cluster.run_fta_json("unprotect", "/lab/raw") == []

    token = cluster.create_token("ada", "storage.modify:/")
    cluster.write_file("/lab/raw/file", b"second", token=token)
    cluster.write_file("/lab/raw/file2", b"other")
    cluster.delete("/lab/raw/file2")
    cluster.delete("/lab", token=token, headers={"Depth": "infinity"})
    rows = cluster.run_fta_json("deletes", "/lab/raw/file")
    assert [(row["user"], row["operation"], row["path"]) for row in rows] == [
        ("ada", "delete_directory", "/lab"), ("ada", "replace", "/lab/raw/file")]


def test_unknown_member_or_missing_state_changes_nothing(shared_cluster, directory):
    cluster = shared_cluster
    cluster.write_file(f"{directory}/file", b"content")
    cluster.run_fta("protect", directory)

    def check_rejected(function, body, cause):
        check_problem(cluster.request("POST", f"/api/admin/{function}", json=body), 400, cause)

    for function, selection, member in (
            ("set_directory_protected", {"path": directory}, "is_protected"),
            ("set_drives_up", {"selects_all": True}, "is_up"),
            ("set_tapes_disabled", {"names": ["library-0-000001"]}, "is_disabled"),
            ("set_nodes_draining", {"names": ["buffer-0"]}, "is_draining")):
        check_rejected(function, selection | {member[3:]: True}, f'unknown member "{member[3:]}"')
        check_rejected(function, selection, f'member "{member}" is missing')
        check_rejected(function, selection | {member: None}, f'member "{member}" is missing')
    check_rejected("audit", {"deep": True}, 'unknown member "deep"')
    assert {drive["state"] for drive in cluster.run_fta_json("drive", "ls")} == {"up"}
    assert directory in cluster.run_fta_json("protect")
    cluster.run_fta("unprotect", directory)


def test_unknown_name_changes_nothing(shared_cluster):
    assert 'no drive named "x\'; --"' in get_failure(shared_cluster, "drive", "down", "x'; --")
    assert {drive["state"] for drive in shared_cluster.run_fta_json("drive", "ls")} == {"up"}
    assert "no tape named" in get_failure(shared_cluster, "tape", "repack", "missing")
    assert "no library named" in get_failure(shared_cluster, "tape", "add", "--library=missing", "--count=1")
    assert "no storage class named" in get_failure(shared_cluster, "class", "set", "/", "missing")
    assert "does not exist" in get_failure(shared_cluster, "protect", "/missing")


def test_every_operator_call_needs_the_admin_scope(shared_cluster):
    header = (REPOSITORY_DIRECTORY / "src/catalog/admin_operations.h").read_text()
    functions = set(re.findall(r"FTA_OPERATION\((\w+)", header)) - {"get_directory_usage"}
    for function in ("list_erase_permits", "list_restricted_names"):  # Only nodes call these, so they have no route.
        functions.remove(function)
        assert shared_cluster.request("POST", f"/api/admin/{function}", json={}).status_code == 405
    user_token = shared_cluster.create_token("eve", "storage.modify:/", "storage.read:/", "storage.stage:/")
    for function in [*functions, "audit", "status", "delete_stage_request", "list_nodes", "get_traffic"]:
        for token, expected_status in (("", 401), (user_token, 403)):
            method = "GET" if function == "status" else "POST"
            response = shared_cluster.request(method, f"/api/admin/{function}", token=token, json={})
            assert response.status_code == expected_status, function


@pytest.mark.settings(backup_nodes=1)
def test_metrics_are_valid_and_cover_the_alert_rules(cluster):
    wait_until(lambda: cluster.run_fta_json("status")["backups"], description="the backup node")
    assert cluster.get("/metrics/cluster", token="").status_code == 401
    metrics = cluster.get("/metrics/cluster").text
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    samples = dict(line.rsplit(" ", 1) for line in metrics.splitlines() if not line.startswith("#"))
    assert float(samples["fta_cluster_buffer_capacity_bytes"]) == 3e9
    used_names = set(re.findall(r"fta_cluster_\w+", (REPOSITORY_DIRECTORY / "deploy/alerts.yml").read_text()))
    assert used_names <= {name.partition("{")[0] for name in samples}


def test_alert_rules_fire():
    subprocess.run(["promtool", "test", "rules", REPOSITORY_DIRECTORY / "deploy/alerts_test.yml"], check=True)
