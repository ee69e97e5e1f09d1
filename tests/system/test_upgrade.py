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
def test_only_a_starting_node_replaces_the_functions(cluster):
    simulate_other_version(cluster)
    cluster.wait_for_leader("scheduler")
    cluster.up()
    assert get_functions_checksum(cluster) == 0
    cluster.kill(cluster.wait_for_leader("catalog"))  # The backup node checks the next primary.
    cluster.write_file("/file", b"content")
    assert get_functions_checksum(cluster) == 0
    cluster.kill("scheduler-1")
    assert get_functions_checksum(cluster.up()) != 0


def test_replacement_of_the_functions_behind_a_reader_lets_writes_pass(cluster):
    simulate_other_version(cluster)
    cluster.kill("scheduler-1")
    with contextlib.closing(cluster.connect_to_catalog()) as reader:
        reader.cursor().execute("BEGIN; LOCK public.files IN ACCESS SHARE MODE")
        cluster.start("scheduler-1")
        wait_until(lambda: cluster.query_catalog(
            "SELECT 1 FROM pg_locks WHERE relation = 'public.files'::regclass AND NOT granted"), description="the DROP")
        cluster.write_file("/file", b"content")
        assert get_functions_checksum(cluster) == 0
    wait_until(lambda: get_functions_checksum(cluster), description="the new functions")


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
