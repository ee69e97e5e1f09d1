"""A member whose table file was truncated does not lead, and an intact member is not reported as damaged."""

import json
import os
import signal

import pytest

from catalog_harness import MEMBERS, Catalog, signal_processes, start_catalog
from harness import wait_until

MANIFEST_PATH = "global/pgsql_tmp_table_lengths_v1.json"
PAGE_BYTES = 8192
ROW_COUNT = 1000  # Five pages.


def read_manifest(cluster, name):
    try:
        return json.loads((cluster.get_data_directory(name) / "postgresql" / MANIFEST_PATH).read_text())
    except (FileNotFoundError, json.JSONDecodeError):
        return {}


def wait_for_manifest(catalog, name, lengths):
    def is_recorded():
        if name == catalog.wait_for_leader("catalog"):
            catalog.query_as_superuser("CHECKPOINT")
        else:
            catalog.write_checkpoints(name)
        return lengths.items() <= read_manifest(catalog, name).items()
    wait_until(is_recorded, description=f"{lengths} in the manifest of {name}", interval_s=0.5)


def fill_probe_table(catalog):
    """Returns its path and its length."""
    catalog.query_catalog("ALTER TABLE public.probe SET (vacuum_truncate = off, autovacuum_enabled = off)")
    catalog.query_catalog("INSERT INTO public.probe SELECT generate_series(%s, -1)", -ROW_COUNT)
    catalog.acknowledged_ids.update(range(-ROW_COUNT, 0))
    return catalog.query_catalog("SELECT pg_relation_filepath('public.probe'), pg_relation_size('public.probe')")[0]


def restart_and_check_no_damage(catalog):
    catalog.kill_all()
    catalog.start(*MEMBERS)
    catalog.check_recovery()
    assert not any(MANIFEST_PATH in catalog.read_log(name) for name in MEMBERS)


@pytest.mark.parametrize("truncated_length", [0, 2 * PAGE_BYTES + 100])
def test_member_with_a_truncated_table_is_rebuilt_before_it_leads(catalog, truncated_length):
    """The replay of the last row would restore the file's length, with zeros."""
    primary, _, name = catalog.get_roles()
    table_path, length = fill_probe_table(catalog)
    wait_for_manifest(catalog, name, {table_path: length})
    catalog.insert_rows(1)
    catalog.wait_for_replay(name)
    catalog.kill(name)
    os.truncate(catalog.get_data_directory(name) / "postgresql" / table_path, truncated_length)
    catalog.start(name)
    catalog.make_synchronous_standby(name)
    catalog.kill(primary)
    assert catalog.wait_for_leader("catalog", excluded_name=primary) == name
    catalog.check_rows()


def test_no_member_leads_if_all_have_a_truncated_table(catalog):
    table_path, length = fill_probe_table(catalog)
    for name in MEMBERS:
        wait_for_manifest(catalog, name, {table_path: length})
    catalog.kill_all()
    for name in MEMBERS:
        os.truncate(catalog.get_data_directory(name) / "postgresql" / table_path, PAGE_BYTES)
    catalog.start(*MEMBERS)
    wait_until(lambda: all(f"{table_path} has {PAGE_BYTES} bytes" in catalog.read_log(name) for name in MEMBERS))
    catalog.check_no_primary()


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_vacuum_does_not_look_like_damage(catalog, is_rewritten):
    table_path, length = fill_probe_table(catalog)
    for name in MEMBERS:
        wait_for_manifest(catalog, name, {table_path: length})
    catalog.query_catalog("DELETE FROM public.probe WHERE id < 0")
    catalog.acknowledged_ids.difference_update(range(-ROW_COUNT, 0))
    catalog.query_catalog("VACUUM FULL public.probe" if is_rewritten else "VACUUM")
    if is_rewritten:
        wait_until(lambda: not any(table_path in read_manifest(catalog, name) for name in MEMBERS))
    restart_and_check_no_damage(catalog)


def test_rewind_does_not_look_like_damage(make_cluster):
    # A standby whose WAL receiver is stopped restarts after twice this time.
    catalog = start_catalog(make_cluster().directory, catalog_leader_ttl_s=20)
    primary, *standbys = catalog.get_roles()
    table_path, _ = fill_probe_table(catalog)
    for name in standbys:
        catalog.wait_for_replay(name)
    receiver_pids = signal_processes(catalog, standbys, "walreceiver", signal.SIGSTOP)
    # Its WAL exceeds the socket buffers, so the standbys never get these pages.
    catalog.query_catalog("SET synchronous_commit = local; "
                          f"INSERT INTO public.probe SELECT generate_series(-200000, {-ROW_COUNT - 1})")
    (length,), = catalog.query_catalog("SELECT pg_relation_size('public.probe')")
    wait_for_manifest(catalog, primary, {table_path: length})
    catalog.kill(primary)
    for pid in receiver_pids:
        os.kill(pid, signal.SIGCONT)
    catalog.wait_for_leader("catalog", excluded_name=primary)
    catalog.start(primary)
    catalog.check_recovery()
    assert (catalog.get_data_directory(primary) / "postgresql" / table_path).stat().st_size < length
    restart_and_check_no_damage(catalog)


def test_postgresql_that_can_ignore_vacuum_truncate_is_refused(make_cluster):
    cluster, program_directory = make_cluster(), make_cluster().directory
    program_directory.chmod(0o755)
    (program_directory / "postgres").write_text("#!/bin/sh\necho 'postgres (PostgreSQL) 15.13'\n")
    (program_directory / "postgres").chmod(0o755)
    result = cluster.run_fta("cluster", "up", "--catalog-only", f"--set=postgresql_bin_directory={program_directory}",
                             check=False)
    assert result.returncode != 0 and "needs PostgreSQL 15.14" in result.stderr


def test_manifest_lists_every_table_of_the_catalog(cluster):
    table_paths = {path for path, in cluster.query_catalog(
        "SELECT pg_relation_filepath(unnest(ARRAY[oid, nullif(reltoastrelid, 0)])) FROM pg_class "
        "WHERE relkind = 'r' AND relnamespace::regnamespace::text IN ('public', 'fta')") if path}
    catalog = Catalog(cluster.directory)
    primary = catalog.wait_for_leader("catalog")
    (nodes_path,), = catalog.query_catalog("SELECT pg_relation_filepath('nodes')")
    wait_for_manifest(catalog, primary, {nodes_path: PAGE_BYTES})
    assert read_manifest(catalog, primary).keys() == table_paths
