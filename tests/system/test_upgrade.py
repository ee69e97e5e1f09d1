"""Changes of the program and of the catalog's parameters in an existing cluster."""

import contextlib

import pytest

import harness
from harness import wait_until


def get_functions_checksum(cluster):
    return cluster.query_catalog("SELECT functions_crc32c FROM public.schema_version")[0][0]


def simulate_other_version(cluster):
    cluster.query_catalog("UPDATE public.schema_version SET functions_crc32c = 0")


@pytest.mark.settings(backup_nodes=1)
def test_only_a_new_primary_replaces_the_functions(cluster):
    simulate_other_version(cluster)
    cluster.kill("scheduler-1", "backup-0")
    cluster.up().write_file("/file", b"content")
    assert get_functions_checksum(cluster) == 0
    cluster.kill(cluster.wait_for_leader("catalog"))
    assert cluster.read_file("/file") == b"content"
    assert get_functions_checksum(cluster) != 0


def test_replacement_of_the_functions_behind_a_reader_lets_writes_pass(cluster):
    simulate_other_version(cluster)
    primary = cluster.wait_for_leader("catalog")
    with contextlib.ExitStack() as stack:
        for name in set(cluster.get_node_names("catalog")) - {primary}:
            reader = stack.enter_context(contextlib.closing(cluster.connect_to_catalog(name)))
            reader.cursor().execute("BEGIN; LOCK public.files IN ACCESS SHARE MODE")
        cluster.kill(primary)
        cluster.write_file("/file", b"content")
        assert get_functions_checksum(cluster) != 0


def test_primary_resigns_if_its_server_cannot_begin_its_term(cluster):
    primary = cluster.wait_for_leader("catalog")
    successor = min(set(cluster.get_node_names("catalog")) - {primary})
    port = cluster.query_catalog("SHOW port", name=successor)[0][0]
    cluster.query_catalog("ALTER TABLE public.terms ADD CHECK (current_setting('port') <> %s)", port)
    wait_until(lambda: cluster.run_fta("cluster", "switchover", successor, check=False).returncode == 0)
    wait_until(lambda: "cannot begin its term" in cluster.read_log(successor))
    cluster.wait_for_leader("catalog", successor)
    cluster.write_file("/file", b"content")


def test_catalog_starts_after_its_limits_are_lowered(make_cluster):
    limits = ["max_connections=500", "max_locks_per_transaction=300", "max_prepared_transactions=4",
              "max_wal_senders=30", "max_worker_processes=16"]
    cluster = make_cluster().up(**harness.DEFAULT_SETTINGS, catalog_parameters=",".join(limits))
    assert cluster.query_catalog("SHOW max_worker_processes") == [("16",)]
    cluster.write_file("/file", b"content")
    cluster.down()
    assert cluster.up(catalog_parameters="").read_file("/file") == b"content"
    cluster.kill(cluster.wait_for_leader("catalog"))
    cluster.write_file("/after", b"content")
