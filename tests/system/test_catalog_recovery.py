"""R8 for catalog members: old and empty disks, failover, and restarts of the whole catalog."""

import os
import pathlib
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest

import harness
from catalog_harness import MEMBERS, OBSERVATION_S, Catalog, list_pids, pause_replication, stop_wal_sender
from harness import wait_until


@pytest.mark.parametrize("state", ["old", "empty"])
def test_former_primary_that_starts_first_does_not_lead_alone(catalog, state):
    catalog.age_disks(state)
    primary, standby, other = catalog.get_roles()
    catalog.kill_all()
    catalog.replace_disk(primary, state)
    catalog.start(primary)
    catalog.check_no_primary()
    catalog.start(standby, other)
    catalog.check_recovery()


@pytest.mark.parametrize("state", ["old", "empty"])
@pytest.mark.parametrize("replaced_index", [0, 1], ids=["primary", "first_standby"])
def test_stale_majority_waits_for_the_member_with_the_commits(catalog, replaced_index, state):
    catalog.age_disks(state)
    *holders, stale = catalog.get_roles()
    catalog.kill(stale)
    catalog.insert_rows(50)
    catalog.kill_all()
    catalog.replace_disk(holders[replaced_index], state)
    catalog.start(stale, holders[replaced_index])
    catalog.check_no_primary()
    catalog.start(holders[1 - replaced_index])
    catalog.check_recovery()


def test_standby_with_an_old_disk_does_not_replace_the_primary(catalog):
    catalog.age_disks("old")
    primary, standby, other = catalog.get_roles()
    stop_wal_sender(catalog, other)
    catalog.insert_rows(50)
    catalog.pause(primary)
    catalog.kill(standby)
    catalog.replace_disk(standby, "old")
    catalog.kill(primary)
    catalog.start(standby)
    catalog.check_no_primary()
    catalog.start(primary)
    catalog.check_recovery()


def test_primary_that_missed_a_failover_does_not_lead_with_a_restarted_standby(catalog):
    """These two see the same as after a standby's restart with the third member down, which must therefore wait too."""
    catalog.age_disks("old")
    primary = catalog.wait_for_leader("catalog")
    catalog.pause(primary)
    absent = catalog.wait_for_leader("catalog", excluded_name=primary)
    catalog.insert_rows(20, absent)
    restarted, = set(MEMBERS) - {primary, absent}
    catalog.kill(absent, restarted)
    catalog.replace_disk(restarted, "old")
    catalog.resume(primary)
    catalog.start(restarted)
    wait_until(lambda: "waiting for a quorum" in catalog.get_node(primary, True)["detail"])
    wait_until(lambda: list_pids(catalog, primary, "fta: startup"), description="its restart as a standby")
    catalog.check_no_primary()
    catalog.start(absent)
    catalog.check_recovery()


@pytest.mark.parametrize("state", ["old", "empty"])
@pytest.mark.parametrize("replaced_index", [0, 1], ids=["primary", "first_standby"])
def test_member_rejoins_a_running_catalog(catalog, replaced_index, state):
    catalog.age_disks(state)
    name = catalog.get_roles()[replaced_index]
    with catalog.write_continuously():
        catalog.kill(name)
        catalog.replace_disk(name, state)
        catalog.start(name)
        catalog.wait_until_redundant()
        # The next failover needs the returned member's vote.
        catalog.kill(primary := catalog.wait_for_leader("catalog"))
        catalog.check_rows()
        catalog.start(primary)
    catalog.check_recovery()


def test_standby_whose_wal_is_gone_is_cloned_again(catalog):
    catalog.age_disks("old")
    name = catalog.get_roles()[2]
    catalog.query_catalog("CREATE TABLE public.bulk (id int)")
    (needed_segment,), = catalog.query_catalog("SELECT pg_walfile_name(pg_current_wal_lsn())")
    needed_path = catalog.get_data_directory(catalog.get_roles()[0]) / "postgresql/pg_wal" / needed_segment

    def has_recycled_wal():
        catalog.query_catalog("INSERT INTO public.bulk SELECT generate_series(1, 300000)")
        return not needed_path.exists()
    wait_until(has_recycled_wal)
    catalog.kill(name)
    catalog.replace_disk(name, "old")
    log_length = len(catalog.read_log(name))
    catalog.start(name)
    catalog.check_recovery()
    assert "] cloning " in catalog.read_log(name)[log_length:]  # After a stall, or after a failed rewind.


def test_incomplete_clone_that_starts_without_a_primary_is_cloned_again(catalog):
    primary, standby, name = catalog.get_roles()
    data_directory = catalog.get_data_directory(name) / "postgresql"
    # The last checkpoint must not be that of the first clone, whose end-of-backup record exists.
    catalog.write_checkpoints(name)
    catalog.check_recovery()
    catalog.kill_all()
    # A backup label keeps recovery from becoming consistent until an end-of-backup record, which never comes.
    control = dict(line.split(":", 1) for line in subprocess.check_output(
        ["/usr/lib/postgresql/15/bin/pg_controldata", data_directory], text=True, env={"LC_ALL": "C"}).splitlines())
    redo, wal_file, location = (control[f"Latest checkpoint{key}"].strip()
                                for key in ("'s REDO location", "'s REDO WAL file", " location"))
    (data_directory / "backup_label").write_text(
        f"START WAL LOCATION: {redo} (file {wal_file})\nCHECKPOINT LOCATION: {location}\n"
        "BACKUP METHOD: streamed\nBACKUP FROM: primary\n")
    log_length = len(catalog.read_log(name))
    catalog.start(name, standby)
    wait_until(lambda: catalog.read_log(name)[log_length:].count("specified neither primary_conninfo") >= 2,
               description="the restart of the stalled server")
    catalog.start(primary)
    catalog.check_recovery()


def test_standby_that_lags_in_a_bulk_write_is_promoted(catalog):
    primary, standby, other = catalog.get_roles()
    for name in (standby, other):
        stop_wal_sender(catalog, name)
    connection = catalog.connect_to_catalog()
    connection.cursor().execute("BEGIN; CREATE TABLE public.bulk AS SELECT generate_series(1, 1000000)")
    time.sleep(1)  # The standbys learn the primary's position.
    catalog.kill(primary)
    catalog.check_rows()


def test_standby_that_is_ahead_of_the_other_is_not_rewound(catalog):
    primary, standby, other = catalog.get_roles()
    stop_wal_sender(catalog, standby)
    catalog.query_catalog("SET synchronous_commit = local; INSERT INTO public.probe VALUES (-1)")
    wait_until(lambda: -1 in catalog.read_ids(other))
    catalog.kill(primary)
    catalog.check_rows()
    assert -1 in catalog.read_ids() and "rewinding" not in catalog.read_log(other)


@pytest.mark.parametrize("is_successor_paused", [False, True])
def test_deposed_primary_acknowledges_nothing(catalog, is_successor_paused):
    primary = catalog.wait_for_leader("catalog")
    connection = catalog.connect_to_catalog(primary)
    catalog.pause(primary)
    successor = catalog.wait_for_leader("catalog", excluded_name=primary)
    catalog.insert_rows(20, successor)
    if is_successor_paused:
        catalog.pause(*(name for name in MEMBERS if name != primary))
    with ThreadPoolExecutor() as executor:
        insert = executor.submit(connection.cursor().execute, "INSERT INTO public.probe VALUES (-1)")
        catalog.resume(primary)
        time.sleep(OBSERVATION_S)
        catalog.resume(*MEMBERS)
        assert isinstance(insert.exception(), psycopg2.Error)
    catalog.check_recovery(may_demote=is_successor_paused)
    assert catalog.query_catalog("SELECT id FROM public.probe WHERE id < 0", name=primary) == []


@pytest.mark.parametrize("method", ["HEAD", "DELETE"])
def test_no_answer_precedes_the_confirmation_of_a_standby(cluster, method):
    """R1, for a lookup and for a change."""
    cluster.write_file("/f", b"content")
    with ThreadPoolExecutor() as executor, pause_replication(cluster):
        response = executor.submit(cluster.request, method, "/f")
        time.sleep(2)
        assert not response.done()
    assert response.result().ok


@pytest.mark.parametrize("title", ["checkpointer", "walwriter", "postgres -D", "run-catalog-member"])
def test_primary_recovers_from_the_death_of_one_process(catalog, title):
    with catalog.write_continuously():
        primary = catalog.wait_for_leader("catalog")
        os.kill(list_pids(catalog, primary, title)[0], signal.SIGKILL)
        time.sleep(1)
        catalog.start(primary)
        catalog.check_rows()
    catalog.check_recovery()


def test_restart_recovers_from_sigkill_at_any_stage(catalog):
    generator = random.Random(int(os.environ.get("FTA_SEED", 1)))
    with catalog.write_continuously():
        for _ in range(int(os.environ.get("FTA_FAULT_COUNT", 12))):
            names = generator.sample(MEMBERS, generator.randint(1, 3))
            catalog.kill(*names)
            time.sleep(generator.choice([0, 0, 7]) * generator.random())
            catalog.start(*names)
            time.sleep(generator.uniform(0, 6))
    catalog.check_recovery()


@pytest.mark.parametrize("index", [1, 2], ids=["first_standby", "other_standby"])
def test_paused_standby_causes_no_failover(catalog, index):
    roles = catalog.get_roles()
    connection = catalog.connect_to_catalog()
    catalog.pause(roles[index])
    time.sleep(OBSERVATION_S)
    connection.cursor().execute("INSERT INTO public.probe VALUES (-1)")
    assert not connection.notices


def test_commits_resume_when_the_primary_dies_while_its_predecessor_rejoins(catalog):
    with catalog.write_continuously():
        former_primary = catalog.wait_for_leader("catalog")
        catalog.pause(former_primary)
        primary = catalog.wait_for_leader("catalog", excluded_name=former_primary)
        wait_until(lambda: catalog.get_node(primary, True)["detail"] == "primary")
        catalog.resume(former_primary)
        wait_until(lambda: list_pids(catalog, former_primary, "fta: startup"))
        time.sleep(2)
        catalog.kill(primary)
        catalog.check_rows()
        catalog.start(primary)
    catalog.check_recovery()


def test_pauses_lose_no_commit(catalog):
    generator = random.Random(int(os.environ.get("FTA_SEED", 1)))
    with catalog.write_continuously():
        for _ in range(int(os.environ.get("FTA_FAULT_COUNT", 6))):
            names = {catalog.wait_for_leader("catalog"), *generator.sample(MEMBERS, generator.randint(0, 1))}
            catalog.pause(*names)
            time.sleep(generator.uniform(3, 10))
            catalog.resume(*sorted(names))
            time.sleep(generator.uniform(0, 4))
    catalog.check_recovery(may_demote=True)


def test_survivor_elects_a_primary_with_the_restarted_members(catalog):
    for survivor in MEMBERS:
        others = [name for name in MEMBERS if name != survivor]
        catalog.kill(*others)
        catalog.start(*others)
        catalog.check_recovery()


def test_operator_can_force_a_promotion_without_a_lost_member(catalog):
    primary, standby, other = catalog.get_roles()
    catalog.kill_all()
    catalog.start(standby, other)
    wait_until(lambda: sum("waiting for 2 other" in node["detail"] for node in catalog.get_nodes("catalog", True)) == 2)
    for name in (standby, other):
        catalog.run_fta("cluster", "force-promotion", name)
    catalog.check_rows()
    catalog.start(primary)
    catalog.check_recovery()


@pytest.mark.parametrize("is_supervisor_running", [False, True])
def test_member_that_has_fetched_the_history_of_an_earlier_fork_starts(catalog, is_supervisor_running):
    _, standby, other = catalog.get_roles()
    catalog.kill_all()
    if is_supervisor_running:
        catalog.start(standby, other)
        wait_until(lambda: list_pids(catalog, other, "fta: startup"))
    wal_directory = catalog.get_data_directory(other) / "postgresql" / "pg_wal"
    newest_path = max(wal_directory.glob("*.history"))
    timeline = int(newest_path.stem, 16)
    # The member's last checkpoint lies after this fork.
    (wal_directory / f"{timeline + 1:08X}.history").write_text(
        f"{timeline - 1}\t0/1000000\tno recovery target specified\n")
    if is_supervisor_running:
        (postmaster_pid,) = list_pids(catalog, other, "postgres -D")
        os.kill(postmaster_pid, signal.SIGINT)
        wait_until(lambda: postmaster_pid not in list_pids(catalog, other, "postgres -D"))
    catalog.start(*MEMBERS)
    catalog.check_recovery()


def test_member_whose_first_segment_of_a_new_timeline_is_incomplete_starts(catalog):
    _, _, other = catalog.get_roles()
    catalog.insert_rows(200)
    catalog.check_recovery()
    ((fork_lsn,),) = catalog.query_catalog("SELECT pg_last_wal_replay_lsn()", name=other)
    catalog.kill_all()
    wal_directory = catalog.get_data_directory(other) / "postgresql" / "pg_wal"
    history_path = max(wal_directory.glob("*.history"))
    timeline = int(history_path.stem, 16)
    segment_suffix = f"{int(fork_lsn.split('/')[1], 16) >> 24:016X}"
    first_page = (wal_directory / f"{timeline:08X}{segment_suffix}").read_bytes()[:8192]
    for name, content in [(".history", f"{history_path.read_text()}\n{timeline}\t{fork_lsn}\treason\n".encode()),
                          (segment_suffix, first_page.ljust(1 << 24, b"\0"))]:
        (wal_directory / f"{timeline + 1:08X}{name}").write_bytes(content)
    catalog.start(*MEMBERS)
    catalog.check_recovery()


def list_stored_files(cluster):
    directories = cluster.library_directories + [cluster.get_data_directory(name)
                                                 for name in cluster.get_node_names("buffer")]
    return {path: path.read_bytes() for directory in directories for path in pathlib.Path(directory).rglob("*")
            if path.is_file() and path.stat().st_size >= 100_000}


def test_catalog_from_an_older_backup_halts_the_nodes_and_destroys_nothing(cluster):
    catalog = Catalog(cluster.directory)
    cluster.write_file("/before", os.urandom(100_000))
    cluster.down()
    catalog.copy_disk("catalog-0")
    cluster.up()
    cluster.write_file("/after", os.urandom(100_000))
    cluster.wait_until_archived(["/before", "/after"])
    cluster.down()
    stored_files = list_stored_files(cluster)
    assert stored_files
    for name, state in zip(MEMBERS, ["old", "empty", "empty"]):
        catalog.replace_disk(name, state)

    cluster.up("--catalog-only")
    for name in [node["name"] for node in cluster.get_nodes() if node["role"] != "catalog"]:
        result = subprocess.run([harness.BIN_DIRECTORY / "ftad", "--config", cluster.directory / "ftad.json",
                                 "--node", name], capture_output=True, text=True, timeout=60)
        assert result.returncode == 3, result.stdout + result.stderr
    assert cluster.query_catalog("SELECT halt_reason FROM public.cluster")[0][0]
    assert cluster.run_fta("cluster", "up", check=False).returncode != 0
    assert list_stored_files(cluster) == stored_files


def test_requests_survive_the_replacement_of_the_functions(cluster):
    """As in an upgrade, where each new primary installs its own."""
    def replace_functions():
        for _ in range(8):
            cluster.query_catalog("UPDATE public.schema_version SET functions_crc32c = 0")
            Catalog(cluster.directory).make_primary(MEMBERS[MEMBERS.index(cluster.wait_for_leader("catalog")) - 1])
            wait_until(lambda: cluster.query_catalog("SELECT 1 FROM public.schema_version WHERE functions_crc32c <> 0"))

    def read_until_done():
        while not replacement.done():
            assert cluster.read_file("/f") == b"content" and cluster.get_locality("/f")
    cluster.write_file("/f", b"content")
    with ThreadPoolExecutor() as executor:
        replacement = executor.submit(replace_functions)
        for task in [executor.submit(read_until_done) for _ in range(4)] + [replacement]:
            task.result()
