"""Rewinds and clones of a member's copy, and faults during them."""

import json
import os
import signal

from catalog_harness import MEMBERS, fork_primary, list_pids, signal_processes
from harness import wait_until
from test_catalog_stalls import corrupt_control_file, start_blocked_clone
from test_catalog_verification import wait_until_independent


def test_member_without_a_checkpoint_in_its_term_is_rewound_and_stays_independent(catalog):
    wait_until_independent(catalog)
    catalog.query_catalog("CREATE TABLE public.dirty_pages AS SELECT generate_series(1, 200000)")  # Slow checkpoints.
    catalog.make_primary(catalog.get_roles()[1])
    catalog.wait_until_redundant()
    assert catalog.get_member().query("SELECT timeline_id FROM pg_control_checkpoint()")[0][0] < catalog.get_timeline()
    name = fork_primary(catalog)
    log_length = len(catalog.read_log(name))
    catalog.start(name)
    catalog.check_recovery()
    assert -1 not in catalog.read_ids(name)
    assert "cloning" not in catalog.read_log(name)[log_length:]
    assert json.loads((catalog.get_data_directory(name) / "postgresql/fta_origin.json").read_text())["origin"] == name


def test_rewind_keeps_a_segment_before_the_fork_instead_of_copying_it(catalog):
    catalog.insert_rows(1)
    segment_name = catalog.get_member().query("SELECT pg_walfile_name(pg_switch_wal())")[0][0]
    catalog.write_checkpoints(catalog.get_roles()[1])
    catalog.insert_rows(1)
    name = fork_primary(catalog)
    segment_path = catalog.get_data_directory(name) / "postgresql/pg_wal" / segment_name
    modified_at_ns = segment_path.stat().st_mtime_ns
    log_length = len(catalog.read_log(name))
    catalog.start(name)
    catalog.check_recovery()
    assert "rewinding" in catalog.read_log(name)[log_length:] and "cloning" not in catalog.read_log(name)[log_length:]
    assert -1 not in catalog.read_ids(name)
    assert segment_path.stat().st_mtime_ns == modified_at_ns


def leave_unfinished_rewind(catalog, name):
    """Kills the standby `name`, and leaves a copy without a backup location that needs more WAL to open."""
    catalog.write_checkpoints(name)
    catalog.insert_rows(1)
    segment_name, offset = catalog.get_member().query(
        "SELECT * FROM pg_walfile_name_offset(pg_current_wal_flush_lsn())")[0]
    catalog.query_catalog("CREATE TABLE public.later_rows AS SELECT generate_series(1, 2000)")
    catalog.wait_for_replay(name)
    catalog.get_member(name).query("CHECKPOINT")  # Raises the minimum recovery point.
    catalog.kill(name)
    directory = catalog.get_data_directory(name)
    with open(directory / "postgresql/pg_wal" / segment_name, "r+b") as segment:
        segment.seek(offset)
        segment.write(bytes((16 << 20) - offset))
    (directory / "abandoned-position.json").write_text('{"timeline": 1, "lsn": 1}')


def test_unfinished_rewind_does_not_delay_the_election_after_a_restart_of_all(catalog):
    wait_until_independent(catalog)
    primary, name, other = catalog.get_roles()
    leave_unfinished_rewind(catalog, name)
    catalog.kill(primary, other)
    log_length = len(catalog.read_log(name))
    catalog.start(*MEMBERS)
    catalog.check_recovery()
    assert "stalled" not in catalog.read_log(name)[log_length:]


def test_rewound_copy_without_a_backup_location_streams_the_wal_that_it_needs_to_open(catalog):
    name = catalog.get_roles()[1]
    leave_unfinished_rewind(catalog, name)
    log_length = len(catalog.read_log(name))
    catalog.start(name)
    catalog.check_recovery()
    assert "stalled" not in catalog.read_log(name)[log_length:]


def test_old_disk_during_the_clone_of_the_other_holder_loses_no_commit(catalog):
    primary, cloned, absent = catalog.get_roles()
    catalog.copy_disk(primary)
    catalog.make_primary(primary)  # The pause for the copy can have caused a failover.
    catalog.wait_until_redundant()
    catalog.kill(absent)
    catalog.insert_rows(20)
    # Only PostgreSQL is killed: a restarted supervisor would wait for the absent member.
    control_path = catalog.get_data_directory(cloned) / "postgresql/global/pg_control"
    writer_pids = [pid for title in ("checkpointer", "background writer", "fta: startup")
                   for pid in list_pids(catalog, cloned, title)]
    # The primary resigns if this pause lasts 5 s, so it includes no slow step.
    supervisor_pid, = signal_processes(catalog, [cloned], "run-catalog-member", signal.SIGSTOP)
    os.kill(writer_pids[0], signal.SIGKILL)
    wait_until(lambda: not any(os.path.exists(f"/proc/{pid}") for pid in writer_pids))
    control_content = control_path.read_bytes()
    corrupt_control_file(catalog, cloned)
    os.kill(supervisor_pid, signal.SIGCONT)
    wait_until(lambda: "discarding the data" in catalog.read_log(cloned), 120, "the decision to clone")
    # Blocks the clone, for the 25 s after which the primary's supervisor restarts it.
    signal_processes(catalog, [primary], "checkpointer", signal.SIGSTOP)
    wait_until(lambda: not control_path.exists(), 120, "the removal of the copy")
    catalog.kill(primary, cloned)
    (catalog.get_data_directory(cloned) / "postgresql.fallback/global/pg_control").write_bytes(control_content)
    catalog.replace_disk(primary, "old")
    catalog.start(*MEMBERS)
    catalog.check_recovery()


def test_clone_is_repeated_if_its_source_restarts(catalog):
    primary, name, _ = catalog.get_roles()
    start_blocked_clone(catalog, name, primary)
    catalog.insert_rows(5)
    catalog.kill(primary)
    catalog.start(primary)
    catalog.check_recovery()


def test_member_whose_database_is_hidden_is_cloned(catalog):
    name = catalog.get_roles()[2]
    catalog.query_as_superuser("VACUUM FREEZE")
    catalog.write_checkpoints(name)
    path = catalog.get_member(name).find_relation_path("pg_database")
    catalog.kill(name)
    path.write_bytes(bytes(path.stat().st_size))
    catalog.start(name)
    catalog.check_recovery()


def test_catalog_commits_although_the_supervisor_of_its_primary_never_resumes(catalog):
    primary, *standbys = catalog.get_roles()
    signal_processes(catalog, [primary], "run-catalog-member", signal.SIGSTOP)
    name = wait_until(lambda: next(filter(catalog.try_insert, standbys), None), description="a new primary")
    catalog.insert_rows(20, name)
    assert catalog.acknowledged_ids <= catalog.read_ids(name)
    assert catalog.query_catalog("SELECT pid FROM pg_stat_replication WHERE state = 'streaming'", name=primary) == []
    catalog.kill(primary)
