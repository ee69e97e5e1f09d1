"""A verdict of damage needs evidence about the stored data, and an intact majority or sole copy needs no operator."""

import contextlib
import os
import pathlib
import re
import signal
import subprocess
import time

import psycopg2
import pytest

from catalog_harness import MEMBERS, signal_processes, start_catalog
from harness import DEFAULT_SETTINGS, wait_until
from page_damage import Page, create_eviction_table, evict_shared_buffers
from test_catalog_verification import count_stale_rows, prepare_stale_page, wait_until_independent


def list_damaged_members(catalog):
    return [name for name in catalog.get_node_names("catalog") if "catalog is damaged" in catalog.read_log(name)]


def wait_for_new_passes(catalog, is_failed):
    """Waits until each member has had a clean pass that began at least a second after this call."""
    def has_new_passes():
        ages_s = [node["verified_age_s"] for node in catalog.get_nodes("catalog", True)]
        assert not is_failed()
        return None not in ages_s and max(ages_s) < time.monotonic() - start_s - 1
    start_s = time.monotonic()
    wait_until(has_new_passes)


def test_standby_whose_last_restartpoint_is_a_shutdown_checkpoint_is_intact(make_cluster):
    # A pass that meets an exclusive lock, as of a CREATE TABLE or of a vacuum's truncation, writes a restartpoint.
    catalog = start_catalog(make_cluster().directory, catalog_verify_interval_s=1, catalog_parameters="autovacuum=off")
    name, *standbys = catalog.get_roles()
    create_eviction_table(catalog.get_member(name), catalog.get_member(standbys[0]))
    os.kill(catalog.get_node(name)["pid"], signal.SIGTERM)
    wait_until(lambda: not catalog.get_node(name, True)["pid"])
    catalog.start(name)
    catalog.make_primary(standbys[0])
    primary, member = catalog.get_member(), catalog.get_member(name)
    catalog.insert_rows(5)
    (transaction_id,), = primary.query("SELECT max(xmin::text::bigint) FROM public.probe")
    primary.query("CHECKPOINT")
    try:
        evict_shared_buffers(primary, member)  # The standby writes its control file, but not pg_xact.
        assert member.query("SELECT oldest_active_xid = '0', split_part(next_xid, ':', 2)::bigint > %s "
                            "FROM pg_control_checkpoint()", transaction_id) == [(True, True)]
    finally:
        assert list_damaged_members(catalog) == []
    wait_for_new_passes(catalog, lambda: list_damaged_members(catalog))


def test_members_without_their_shared_memory_files_are_restarted(make_cluster):
    """With the default parameters PostgreSQL has no such files."""
    catalog = start_catalog(make_cluster().directory,
                            catalog_parameters="dynamic_shared_memory_type=posix,min_dynamic_shared_memory=0")
    primary, *standbys = catalog.get_roles()
    for name in standbys:
        pid = (catalog.get_member(name).postgresql_directory / "postmaster.pid").read_text().split()[0]
        pids = [pid, *subprocess.check_output(["ps", "-o", "pid=", "--ppid", pid], text=True).split()]
        paths = set()
        for pid in pids:
            with contextlib.suppress(OSError):  # A backend can have exited.
                paths.update(re.findall(r"/dev/shm/PostgreSQL\.\d+", pathlib.Path(f"/proc/{pid}/maps").read_text()))
        for path in paths:
            os.unlink(path)
        with pytest.raises(psycopg2.OperationalError):
            catalog.get_member(name).query("SELECT 1")
    catalog.kill(primary)
    catalog.check_rows()
    assert list_damaged_members(catalog) == []


def test_commit_that_every_copy_has_lost_causes_no_repeated_clones(make_cluster):
    def count_clones():
        return max(catalog.read_log(name).count("discarding") for name in MEMBERS)

    catalog = start_catalog(make_cluster().directory, catalog_verify_interval_s=1)
    (transaction_id,), = catalog.query_catalog("INSERT INTO public.probe VALUES (-1) RETURNING xmin::text::bigint")
    for name in MEMBERS:
        catalog.write_checkpoints(name)
    catalog.kill_all()
    for name in MEMBERS:
        catalog.get_member(name).locate_commit_bit(transaction_id).clear()
    catalog.start(*MEMBERS)
    wait_until(lambda: all("is damaged" in node["detail"] for node in catalog.get_nodes("catalog", True)))
    catalog.run_fta("cluster", "trust-member", MEMBERS[0])
    wait_for_new_passes(catalog, lambda: count_clones() > 1)
    catalog.check_recovery()


def test_clone_and_its_source_outvote_a_damaged_member_at_a_cold_start(catalog):
    wait_until_independent(catalog)
    source, clone, damaged = catalog.get_roles()
    damage_page = prepare_stale_page(catalog, damaged)
    # The clone needs an answer from that supervisor, but cannot compare itself with that copy.
    signal_processes(catalog, [damaged], "/postgres -D", signal.SIGSTOP)
    catalog.kill(clone)
    catalog.replace_disk(clone, "empty")
    catalog.start(clone)
    wait_until(lambda: catalog.get_member(source).query(
        "SELECT 1 FROM pg_stat_replication WHERE application_name ~ %s AND state = 'streaming'", clone))
    catalog.kill_all()
    damage_page()
    catalog.start(*MEMBERS)
    catalog.wait_for_leader("catalog", excluded_name=damaged)
    catalog.check_recovery()
    assert [count_stale_rows(catalog, name) for name in MEMBERS] == [0, 0, 0]
    assert list_damaged_members(catalog) == [damaged]


def test_sole_copy_leads_after_a_crash_under_an_exclusive_lock(make_cluster):
    cluster = make_cluster().up(**DEFAULT_SETTINGS, catalog_members=1, start_timeout_s=60)
    cluster.write_file("/file", b"content")
    with contextlib.closing(cluster.connect_to_catalog()) as connection:
        connection.cursor().execute("BEGIN; LOCK TABLE entries")
        cluster.query_catalog("SELECT pg_logical_emit_message(true, 'flush', '')")
        cluster.kill("catalog-0")
    cluster.up()
    assert cluster.read_file("/file") == b"content"


def freeze_locked_table(member):
    def is_frozen_after_vacuum():
        member.query("VACUUM FREEZE public.locked")
        return member.query("SELECT bool_and(all_frozen) FROM amcheck.pg_visibility_map('public.locked')")[0][0]
    wait_until(is_frozen_after_vacuum)


def crash_under_lock(catalog, sql):
    with contextlib.closing(catalog.connect_to_catalog()) as connection:
        connection.cursor().execute(f"BEGIN; {sql}")
        catalog.insert_rows(1)  # Flushes the record of the lock.
        for standby in catalog.get_roles()[1:]:
            catalog.wait_for_replay(standby)
        catalog.kill_all()


def start_until_verdict(catalog, name):
    """Starts all members, and returns the first verdict on `name`."""
    log_length = len(catalog.read_log(name))
    catalog.start(*MEMBERS)
    return wait_until(lambda: re.search("verified this copy|(is damaged|it differs).*",
                                        catalog.read_log(name)[log_length:]), description="the first verdict")[0]


@pytest.mark.parametrize("relation, damage", [("locked", "stale"), ("locked_pkey", "truncated")])
def test_damage_to_a_relation_that_a_crash_left_locked_is_found_before_a_promotion(catalog, relation, damage):
    wait_until_independent(catalog)
    name, member = catalog.wait_for_leader("catalog"), catalog.get_member()
    catalog.query_catalog("CREATE TABLE public.locked (id int PRIMARY KEY) WITH (autovacuum_enabled = off)")
    catalog.query_catalog("INSERT INTO public.locked SELECT generate_series(1, 300)")  # Two pages.
    member.query("CHECKPOINT")
    page = Page(member.find_relation_path(f"public.{relation}"), 1)
    stale_content = page.read()
    catalog.query_catalog("INSERT INTO public.locked VALUES (0)")
    freeze_locked_table(member)  # Otherwise a hint bit of the next primary would replace the damaged page.
    member.query("CHECKPOINT")
    crash_under_lock(catalog, "LOCK TABLE public.locked")
    if damage == "truncated":
        page.truncate_file()
    else:
        page.write(stale_content)
    assert "public.locked" in start_until_verdict(catalog, name)
    catalog.check_recovery()
    assert [catalog.get_member(name).query("SELECT count(*) FROM public.locked") for name in MEMBERS] == 3 * [[(301,)]]
    assert list_damaged_members(catalog) == [name]


@pytest.mark.parametrize("relation, suffix", [("public.locked", "_vm"), ("public.locked_id_seq", "")])
def test_stale_visibility_map_or_sequence_under_a_lock_is_found_before_a_promotion(catalog, relation, suffix):
    wait_until_independent(catalog)
    name, member = catalog.get_roles()[1], catalog.get_member()
    catalog.query_catalog("CREATE TABLE public.locked (id serial PRIMARY KEY) WITH (autovacuum_enabled = off)")
    insert_sql = "INSERT INTO public.locked SELECT FROM generate_series(1, 500)"
    catalog.query_catalog(insert_sql)
    freeze_locked_table(member)
    catalog.write_checkpoints(name)
    page = Page(pathlib.Path(f"{catalog.get_member(name).find_relation_path(relation)}{suffix}"), 0)
    stale_content = page.read()
    catalog.query_catalog(f"DELETE FROM public.locked WHERE id = 1; {insert_sql}")
    catalog.write_checkpoints(name)
    crash_under_lock(catalog, "DROP TABLE public.locked")
    page.write(stale_content)
    assert relation in start_until_verdict(catalog, name)
    catalog.check_recovery()
    assert list_damaged_members(catalog) == [name]
