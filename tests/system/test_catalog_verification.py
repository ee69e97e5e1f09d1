"""A damaged catalog member does not lead, raises an alarm and is cloned again."""

import contextlib
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest

from catalog_harness import MEMBERS, fork_primary, Catalog, signal_processes, start_catalog
from harness import wait_until
from page_damage import PAGE_BYTES, Page, advance_xact_pages, evict_shared_buffers

ROW_COUNT = 1000  # Five pages.


@pytest.fixture
def archive(cluster):
    """A whole cluster, with the methods of Catalog."""
    archive = Catalog(cluster.directory)
    archive.wait_until_redundant()
    return archive


def write_files(cluster, directory, count):
    contents = {f"{directory}/{index}": os.urandom(1000) for index in range(count)}
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(cluster.write_file, contents, contents.values()))
    return contents


def check_files(cluster, contents):
    with ThreadPoolExecutor(8) as executor:
        assert list(executor.map(cluster.read_file, contents)) == list(contents.values())
    cluster.check_audit()


def list_alarms(cluster):
    return [f"{alarm['source']}: {alarm['message']}" for alarm in cluster.run_fta_json("status")["alarms"]]


def fill_probe_table(catalog):
    catalog.query_catalog("ALTER TABLE public.probe SET (autovacuum_enabled = off)")
    catalog.query_catalog("INSERT INTO public.probe SELECT generate_series(%s, -1)", -ROW_COUNT)
    catalog.acknowledged_ids.update(range(-ROW_COUNT, 0))


def has_hint_bit_after_read(catalog, flag, expected_row_count):
    """A read sets none while a neighbouring asynchronous commit is unflushed. A later one would send the whole page."""
    assert count_stale_rows(catalog, None) == expected_row_count
    return flag in catalog.get_member().query(
        "SELECT raw_flags FROM amcheck.heap_page_items(amcheck.get_raw_page('public.unindexed', 0)), "
        "amcheck.heap_tuple_infomask_flags(t_infomask, t_infomask2)")[0][0]


def prepare_stale_page(catalog, name):
    """Returns a function that undoes a delete on member `name`. Only a comparison can reveal that."""
    catalog.query_catalog("CREATE TABLE public.unindexed WITH (autovacuum_enabled = off) AS SELECT 1 id")
    catalog.query_catalog("VACUUM FREEZE public.unindexed")  # A hint bit would send the stale page to the standbys.
    wait_until(lambda: has_hint_bit_after_read(catalog, "HEAP_XMIN_COMMITTED", 1))
    catalog.write_checkpoints(name)
    page, = catalog.get_member(name).list_table_pages("public.unindexed")
    content = page.read()
    catalog.query_catalog("DELETE FROM public.unindexed")
    wait_until(lambda: has_hint_bit_after_read(catalog, "HEAP_XMAX_COMMITTED", 0))
    catalog.write_checkpoints(name)
    return lambda: page.write(content)


def count_stale_rows(catalog, name):
    return catalog.query_catalog("SELECT count(*) FROM public.unindexed", name=name)[0][0]


def wait_until_independent(catalog):
    """Waits until no member counts as a mere clone."""
    for name in MEMBERS:
        path = catalog.get_data_directory(name) / "postgresql/fta_origin.json"
        wait_until(lambda: (record := json.loads(path.read_text()))["origin"] == name
                   and record.get("has_witness", True), 120, f"the confirmation of {name}")


@pytest.mark.parametrize("table", ["files", "entries"])
def test_member_with_a_zeroed_page_is_cloned_before_it_leads(archive, table):
    archive.run_fta("drive", "down", "--all")
    contents = write_files(archive, "/first", 300)
    name = archive.get_roles()[2]
    archive.write_checkpoints(name)
    page = archive.get_member(name).list_table_pages(table, "ctid > '(1,0)'")[0]
    archive.query_as_superuser("VACUUM FREEZE")  # No later hint bit sends the intact page again.
    archive.write_checkpoints(name)
    archive.kill(name)
    page.fill_with_zeros()
    archive.start(name)
    archive.make_primary(name)
    archive.query_as_superuser("VACUUM", name)
    contents |= write_files(archive, "/second", 600)
    check_files(archive, contents)


def test_member_with_a_page_from_before_a_move_does_not_erase_the_moved_files(archive):
    contents = write_files(archive, "/incoming/run", 10)
    archive.wait_until_archived(list(contents))
    name = archive.get_roles()[2]
    archive.write_checkpoints(name)
    page, = archive.get_member(name).list_table_pages("entries")
    stale_content = page.read()
    assert archive.request("MOVE", "/incoming/run", headers={"Destination": "/run"}).ok
    archive.query_as_superuser("VACUUM FREEZE")
    archive.write_checkpoints(name)
    archive.kill(name)
    page.write(stale_content)
    archive.start(name)
    archive.make_primary(name)
    archive.run_fta("rm", "-r", "/incoming")
    wait_until(lambda: archive.run_fta_json("status")["reclaim"]["pending_purges"] == 0)
    check_files(archive, {path.removeprefix("/incoming"): content for path, content in contents.items()})


@pytest.mark.settings(library_scan_interval_s=1)
def test_stale_page_of_tapes_on_all_members_is_restored_without_a_halt(archive):
    contents = write_files(archive, "/first", 5)
    archive.wait_until_archived(list(contents))
    archive.wait_until_redundant()
    archive.query_as_superuser("VACUUM FREEZE")
    archive.write_checkpoints(archive.wait_for_leader("catalog"))
    stale_content = archive.get_member().list_table_pages("tapes", "live_file_count > 0")[0].read()
    contents |= write_files(archive, "/second", 5)
    archive.evict(list(contents))
    wait_until(lambda: not archive.query_catalog("TABLE mounts"), description="the end of the mounts")
    pages = [archive.get_member(name).list_table_pages("tapes", "live_file_count > 0")[0] for name in MEMBERS]
    for name in MEMBERS:
        archive.write_checkpoints(name)
    archive.kill_all()
    for page in pages:
        page.write(stale_content)
    archive.start(*MEMBERS)
    wait_until(lambda: any("restored the stale row" in archive.read_log(name) for name in MEMBERS))
    wait_until(lambda: not archive.query_catalog("SELECT 1 FROM tapes WHERE is_repacking"), description="the repacks")
    assert all(node["pid"] for node in archive.get_nodes("tape", True))
    check_files(archive, contents)


def test_member_with_a_cleared_commit_bit_is_cloned_before_it_leads(catalog):
    name = catalog.get_roles()[2]
    fill_probe_table(catalog)
    catalog.write_checkpoints(name)
    (transaction_id,), = catalog.query_catalog("INSERT INTO public.probe VALUES (-5000) RETURNING xmin::text::bigint")
    catalog.acknowledged_ids.add(-5000)
    catalog.write_checkpoints(name)
    catalog.kill(name)
    catalog.get_member(name).locate_commit_bit(transaction_id).clear()
    catalog.start(name)
    catalog.make_primary(name)
    catalog.check_rows()


@pytest.mark.parametrize("truncated_length", [0, 2 * PAGE_BYTES + 100])
def test_member_with_a_truncated_table_is_cloned_before_it_leads(catalog, truncated_length):
    """The replay of the last row restores the file's length, with zeros."""
    name = catalog.get_roles()[2]
    fill_probe_table(catalog)
    catalog.write_checkpoints(name)
    catalog.insert_rows(1)
    catalog.wait_for_replay(name)
    path = catalog.get_member(name).find_relation_path("public.probe")
    catalog.kill(name)
    os.truncate(path, truncated_length)
    catalog.start(name)
    catalog.make_primary(name)
    catalog.check_rows()


def test_no_member_leads_if_all_have_a_truncated_table(catalog):
    fill_probe_table(catalog)
    for name in MEMBERS:
        catalog.write_checkpoints(name)
    paths = [catalog.get_member(name).find_relation_path("public.probe") for name in MEMBERS]
    catalog.kill_all()
    for path in paths:
        os.truncate(path, PAGE_BYTES)
    catalog.start(*MEMBERS)
    wait_until(lambda: all("is damaged" in node["detail"] for node in catalog.get_nodes("catalog", True)))
    catalog.check_no_primary()


def test_members_that_share_damage_stay_verified(make_cluster):
    catalog = start_catalog(make_cluster().directory, catalog_verify_interval_s=1)
    catalog.query_as_superuser("UPDATE pg_index SET indisready = false WHERE indrelid = 'public.probe'::regclass; "
                               "INSERT INTO public.probe VALUES (-1); "
                               "UPDATE pg_index SET indisready = true WHERE indrelid = 'public.probe'::regclass")
    name = catalog.get_roles()[2]
    catalog.kill(name)
    catalog.start(name)
    catalog.make_primary(name)
    catalog.check_rows()
    assert not any("discarding the damaged data" in catalog.read_log(name) for name in MEMBERS)


def test_commit_that_waited_for_its_quorum_does_not_look_like_damage(catalog):
    """The primary's restart begins at a checkpoint that lists the committed transaction as running."""
    primary, *standbys = catalog.get_roles()
    signal_processes(catalog, [primary], "run-catalog-member", signal.SIGSTOP)
    catalog.kill(*standbys)
    with ThreadPoolExecutor() as executor:
        executor.submit(catalog.try_insert, primary)
        wait_until(lambda: catalog.query_catalog(
            "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ '^INSERT'", name=primary))
        catalog.query_as_superuser("CHECKPOINT", primary)
        catalog.kill(primary)
    catalog.start(*MEMBERS)
    catalog.check_recovery()
    assert not any("it differs" in catalog.read_log(name) for name in MEMBERS)


def test_rewind_does_not_look_like_damage(catalog):
    fill_probe_table(catalog)
    primary = fork_primary(catalog, f"INSERT INTO public.probe SELECT generate_series(-20000, {-ROW_COUNT - 1})")
    catalog.start(primary)
    catalog.check_recovery()
    assert -20000 not in catalog.read_ids(primary)
    catalog.kill_all()
    catalog.start(*MEMBERS)
    catalog.check_recovery()
    assert not any("is damaged" in catalog.read_log(name) for name in MEMBERS)


@pytest.mark.settings(catalog_shared_buffers_bytes="16MiB")
def test_primary_that_reads_a_changed_byte_steps_down_and_is_cloned(archive):
    contents = write_files(archive, "/data", 300)
    archive.wait_until_archived(list(contents))
    name = archive.wait_for_leader("catalog")
    member = archive.get_member(name)
    page = member.list_table_pages("files")[0]
    archive.query_as_superuser("VACUUM FREEZE ANALYZE")
    archive.write_checkpoints(name)
    evict_shared_buffers(member, member)
    page.change_byte()
    for path in contents:
        response = archive.get(path)
        assert response.content == contents[path] or response.json()["retryable"]
    archive.wait_for_leader("catalog", excluded_name=name)
    archive.wait_until_redundant()
    assert "discarding the damaged data" in archive.read_log(name)
    check_files(archive, contents)


def test_damaged_member_with_the_most_wal_supplies_it_but_does_not_lead_after_a_cold_start(catalog):
    wait_until_independent(catalog)
    primary = catalog.wait_for_leader("catalog")
    damage_page = prepare_stale_page(catalog, primary)
    catalog.kill(*(set(MEMBERS) - {primary}))
    catalog.get_member(primary).query("INSERT INTO public.probe VALUES (-1)")
    catalog.kill(primary)
    damage_page()
    catalog.start(*MEMBERS)
    assert catalog.wait_for_leader("catalog") != primary
    catalog.wait_until_redundant()
    catalog.check_recovery()
    assert -1 in catalog.read_ids()
    assert [count_stale_rows(catalog, name) for name in MEMBERS] == [0, 0, 0]


def test_forked_member_is_rewound_to_decide_a_dispute_at_a_cold_start(catalog):
    forked, *others = catalog.get_roles()
    damage_page = prepare_stale_page(catalog, others[1])
    assert fork_primary(catalog) == forked
    catalog.check_rows()
    for name in others:
        catalog.write_checkpoints(name)
    catalog.kill_all()
    damage_page()
    catalog.start(*MEMBERS)
    catalog.wait_until_redundant()
    catalog.check_recovery()
    assert [count_stale_rows(catalog, name) for name in MEMBERS] == [0, 0, 0]


@pytest.mark.parametrize("role_index", [0, 2], ids=["primary", "standby"])
def test_periodic_pass_finds_damage_under_a_running_member(make_cluster, role_index):
    catalog = start_catalog(make_cluster().directory, catalog_verify_interval_s=10)
    wait_until_independent(catalog)
    name = catalog.get_roles()[role_index]
    damage_page = prepare_stale_page(catalog, name)
    primary, member = catalog.get_member(), catalog.get_member(name)
    damage_page()

    def is_discarded():
        with contextlib.suppress(psycopg2.Error):
            evict_shared_buffers(primary, member)
        return "discarding the damaged data" in catalog.read_log(name)
    wait_until(is_discarded, 180, interval_s=1)
    catalog.wait_until_redundant()
    catalog.check_recovery()
    assert [count_stale_rows(catalog, name) for name in MEMBERS] == [0, 0, 0]


def get_first_xact_page(catalog, name):
    return catalog.get_member(name).locate_commit_bit(0).page


def has_first_xact_page(catalog, name):
    with contextlib.suppress(FileNotFoundError):
        return any(get_first_xact_page(catalog, name).read())


@pytest.mark.parametrize("damage", [Page.fill_with_zeros, Page.truncate_file], ids=["zeroed", "truncated"])
@pytest.mark.parametrize("copy", ["rewind", "clone"])
def test_members_recover_after_a_copy_from_a_primary_with_damaged_pg_xact(catalog, copy, damage):
    """The primary can still have the intact page in its buffers, and no periodic pass is due."""
    wait_until_independent(catalog)
    advance_xact_pages(catalog.get_member(), catalog.get_member(), 2)
    for name in MEMBERS:
        catalog.write_checkpoints(name)
    former = fork_primary(catalog)
    damage(get_first_xact_page(catalog, catalog.wait_for_leader("catalog", excluded_name=former)))
    if copy == "clone":
        catalog.replace_disk(former, "empty")
    catalog.start(former)
    wait_until(lambda: all(has_first_xact_page(catalog, name) for name in MEMBERS), 120, "the repair of all members")
    catalog.check_recovery()


@pytest.mark.parametrize("role_index", [0, 2], ids=["primary", "standby"])
def test_cleared_commit_bit_is_found_while_the_intact_page_is_in_the_buffers(catalog, role_index):
    name = catalog.get_roles()[role_index]
    (transaction_id,), = catalog.query_catalog("INSERT INTO public.probe VALUES (-1) RETURNING xmin::text::bigint")
    catalog.acknowledged_ids.add(-1)
    advance_xact_pages(catalog.get_member(), catalog.get_member(name), 1)
    catalog.write_checkpoints(name)
    (commit_bit := catalog.get_member(name).locate_commit_bit(transaction_id)).clear()
    wait_until(lambda: "discarding the damaged data" in catalog.read_log(name))
    assert f"is damaged: block {commit_bit.page.block} of pg_xact/0000" in catalog.read_log(name)
    catalog.check_recovery()


def test_two_damaged_members_of_three_are_cloned_in_turn(catalog):
    primary, *standbys = catalog.get_roles()
    fill_probe_table(catalog)
    catalog.query_catalog("VACUUM FREEZE public.probe")
    pages = [catalog.get_member(name).list_table_pages("public.probe", "id < 0")[0] for name in standbys]
    for name in standbys:
        catalog.write_checkpoints(name)
    catalog.kill(*standbys)
    for page in pages:
        page.change_byte()
    catalog.start(*standbys)
    wait_until(lambda: all("discarding the damaged data" in catalog.read_log(name) for name in standbys), 120)
    catalog.check_recovery()


def test_tables_and_functions_do_not_depend_on_pg_xact(catalog):
    """A tuple is frozen if its t_infomask has both bits of 0x300, or the bootstrap transaction wrote it."""
    sql = """SELECT count(*) FROM generate_series(0, pg_relation_size('{0}') / 8192 - 1) block,
                                  amcheck.heap_page_items(amcheck.get_raw_page('{0}', block))
             WHERE t_infomask & 768 <> 768 AND t_xmin <> '1'"""
    for name in MEMBERS:
        for table in ("pg_class", "pg_attribute", "pg_proc", "pg_database"):
            wait_until(lambda: catalog.get_member(name).query(sql.format(table)) == [(0,)], description=table)


@pytest.mark.settings(catalog_shared_buffers_bytes="16MiB", catalog_verify_interval_s=5)
@pytest.mark.parametrize("arbiter", ["third_member", "operator"])
def test_two_differing_members_keep_their_copies_until_the_dispute_is_decided(archive, arbiter):
    wait_until_independent(archive)
    primary, name, third = archive.get_roles()
    damage_page = prepare_stale_page(archive, name)
    archive.kill(name)
    damage_page()
    # A member that starts needs an answer from both other supervisors, but this makes the third copy no witness.
    signal_processes(archive, [third], "/postgres -D", signal.SIGSTOP)
    archive.start(name)
    wait_until(lambda: archive.get_member(primary).query(
        "SELECT 1 FROM pg_stat_replication WHERE application_name ~ %s AND state = 'streaming'", name))
    archive.kill(third)
    wait_until(lambda: sum("trust-member" in alarm for alarm in list_alarms(archive)) == 2, 180, interval_s=1)
    time.sleep(5)
    assert (count_stale_rows(archive, primary), count_stale_rows(archive, name)) == (0, 1)
    if arbiter == "operator":
        archive.run_fta("cluster", "trust-member", primary)
        assert "is damaged" in archive.get_node(name, True)["detail"]
        wait_until(lambda: any(f"{name}: its copy of the catalog is damaged" in text for text in list_alarms(archive)))
    archive.start(third)
    archive.wait_until_redundant()
    assert [count_stale_rows(archive, name) for name in MEMBERS] == [0, 0, 0]
    wait_until(lambda: list_alarms(archive) == [], description="the end of the alarms")
