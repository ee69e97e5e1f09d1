"""Repacks start only on the leader's order, and work that cannot finish gives up its jobs and buffer space."""

import pytest

import known_bugs
from test_disputes import set_disputes
from test_full_pool import archive_files, get_tape, report_loss
from test_retirement import get_tape_state
from test_suffix_repack import delete_file, rewrite_files, start_suffix_repack


def apply_decisions(catalog, **decisions):
    catalog.require("apply_decisions", term=catalog.term, library_costs=[], mounts=[], **decisions)
    catalog.maintain()


def list_replica_states(catalog):
    return [state for state, in catalog.query("SELECT state FROM replica_states ORDER BY replica_id")]


def list_recall_users(catalog):
    return [user for user, in catalog.query("SELECT user_name FROM recall_jobs")]


@pytest.mark.parametrize("operation, expected_state", [("repack_tapes", "repacking"), ("retire_tapes", "retiring")])
def test_requested_repack_waits_for_admission(catalog, operation, expected_state):
    archive_files(catalog, [(1, 4), (1, 4), (1, 4)])
    delete_file(catalog, "/1")
    assert catalog.require(operation, names=["L0-000001"])["item_count"] == 1
    catalog.maintain()
    assert (get_tape_state(catalog), list_recall_users(catalog)) == (expected_state, [])
    start_suffix_repack(catalog)
    assert list_recall_users(catalog) == ["", ""]  # The request covers the prefix too.


def test_suspended_repack_drops_its_jobs_and_stays_requested(catalog):
    file_ids = archive_files(catalog, [(1, 4)] * 3)
    apply_decisions(catalog, repack_tape_ids=[1])
    catalog.publish(file_ids[0])
    apply_decisions(catalog, suspended_tape_ids=[1])
    assert catalog.query("TABLE archive_jobs") == list_recall_users(catalog) == []
    assert (list_replica_states(catalog), get_tape_state(catalog)) == (["cached"], "repacking")

    apply_decisions(catalog, repack_tape_ids=[1])
    for file_id in file_ids[1:]:
        catalog.publish(file_id)
    rewrite_files(catalog)
    assert get_tape_state(catalog) == "scratch"


def test_suspension_keeps_the_repair_of_a_damaged_copy(catalog):
    (file_id,) = archive_files(catalog, [(1, 4)])
    catalog.query("UPDATE segments SET is_damaged = true WHERE tape_id = 1")
    apply_decisions(catalog, repack_tape_ids=[1])
    catalog.publish(file_id)
    apply_decisions(catalog, suspended_tape_ids=[1])
    assert (len(catalog.query("TABLE archive_jobs")), list_replica_states(catalog)) == (1, ["repack"])


@pytest.mark.parametrize("operation", ["retire_tapes", "remove_tapes"])
def test_last_spare_tape_stays(catalog, operation):
    archive_files(catalog, [(1, 4)])
    catalog.query("UPDATE tapes SET is_full = true WHERE tape_id = 1")
    catalog.require(operation, names=["L0-000002"])
    assert "spare tape" in catalog.call(operation, names=["L0-000003"]).get("error_message", "")


def test_stalled_pool_holds_no_buffer_space_and_resumes(catalog):
    file_ids = archive_files(catalog, [(1, 4)] * 5)
    apply_decisions(catalog, repack_tape_ids=[4])
    catalog.publish(file_ids[0])
    assert list_replica_states(catalog) == ["repack_queued"]
    apply_decisions(catalog, stalled_pool_ids=[2])
    assert (list_replica_states(catalog), list_recall_users(catalog)) == (["cached"], [])
    assert [wait["code"] for wait in catalog.require("explain_file", path="/1")] == ["no_drive"]
    catalog.stage("/1")
    assert list_recall_users(catalog) == ["user"]
    assert catalog.evict_all() == ["removed"]
    apply_decisions(catalog, stalled_pool_ids=[])
    assert (len(list_recall_users(catalog)), catalog.query("TABLE deferred_rewrites")) == (5, [])


def test_file_that_another_pool_needs_is_read_despite_a_stalled_pool(catalog):
    archive_files(catalog, [(1, 4)])
    apply_decisions(catalog, repack_tape_ids=[1, 4], stalled_pool_ids=[2])
    assert list_recall_users(catalog) == [""]


def test_tape_is_truncated_during_a_read_mount(catalog):
    archive_files(catalog, [(1, 4), (1, 4)])
    catalog.stage("/0")
    mount = catalog.mount(1, "read")
    delete_file(catalog, "/1")
    start_suffix_repack(catalog)
    assert (get_tape(catalog, 1)["generation"], get_tape(catalog, 1)["is_repacking"]) == (2, False)
    catalog.require("end_mount", mount_id=mount["mount_id"], status={}, is_tape_full=False, is_tail_erased=False,
                    is_verified=False, error="")
    assert get_tape(catalog, 1)["tail_since_s"]


@pytest.mark.parametrize("is_blocked_first", [False, True])
def test_repair_does_not_wait_for_a_blocked_user(catalog, is_blocked_first):
    archive_files(catalog, [(1, 4)])
    catalog.stage("/0")
    apply_decisions(catalog, blocked_users=["user"] if is_blocked_first else [])
    report_loss(catalog, 1)
    catalog.maintain()
    apply_decisions(catalog, blocked_users=["user"])
    assert list_recall_users(catalog) == [""]
    apply_decisions(catalog, blocked_users=[])
    assert list_recall_users(catalog) == ["user"]


@pytest.mark.parametrize("is_space_short_first", [False, True])
def test_repair_does_not_wait_for_recall_space(catalog, is_space_short_first):
    archive_files(catalog, [(1, 4), (2, 4)])
    catalog.stage("/0")
    catalog.stage("/1")
    apply_decisions(catalog, max_recall_file_bytes=99 if is_space_short_first else None)
    report_loss(catalog, 1)
    catalog.maintain()
    query = "SELECT user_name, created_at_s FROM recall_jobs ORDER BY file_id"
    times_s = [time_s for _, time_s in catalog.query(query)]
    for byte_count, expected_user in [(99, ""), (100, "user"), (0, ""), (None, "user")]:
        apply_decisions(catalog, max_recall_file_bytes=byte_count)
        assert catalog.query(query) == list(zip([expected_user, "user"], times_s))


@pytest.fixture
def lost_file_repack(catalog):
    archive_files(catalog, [(1, 4)] * 4)
    delete_file(catalog, "/0")
    catalog.query("UPDATE segments SET is_damaged = true")
    apply_decisions(catalog, repack_tape_ids=[1])
    assert catalog.look_up("/1")["locality"] == "lost"
    yield
    for index in (1, 2, 3):
        delete_file(catalog, f"/{index}")
    assert get_tape_state(catalog) == "scratch"


def test_sweep_counts_the_bytes_of_lost_files(catalog, lost_file_repack):
    assert get_tape(catalog, 1)["lost_bytes"] == 300


@known_bugs.expect_failure("X82: a lost file keeps the deleted files of its tape until it is deleted too")
def test_tape_with_a_lost_file_is_reclaimed(catalog, lost_file_repack):
    with known_bugs.check_promise():
        assert get_tape(catalog, 1)["generation"] == 2


@known_bugs.expect_failure("X12: one disputed file keeps the deleted files of its tape until the dispute ends")
def test_tape_with_a_disputed_file_is_reclaimed(catalog):
    file_ids = archive_files(catalog, [(1, 4), (1, 4)])
    set_disputes(catalog, file_ids[:1])
    delete_file(catalog, "/1")
    start_suffix_repack(catalog)
    assert get_tape(catalog, 1)["dead_bytes"] == 100
    with known_bugs.check_promise():
        assert get_tape(catalog, 1)["generation"] == 2
