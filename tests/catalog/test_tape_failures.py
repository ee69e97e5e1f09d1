"""What the catalog concludes from failed mounts and reads. Tapes 1 to 3 are in pool-0, and 4 to 6 in pool-1."""

import pytest


def fail_mount(catalog, mount, **fields):
    catalog.require("end_mount", mount_id=mount["mount_id"], status={}, is_tape_full=False, is_tail_erased=False,
                    error="medium error", retry_delay_s=1, backoff_s=10, **fields)


def list_tape_alarms(catalog):
    return [alarm["message"] for alarm in catalog.require("get_status")["alarms"] or [] if "L0-" in alarm["message"]]


def create_evicted_file(catalog, path="/f", tape_ids=(1, 4)):
    file_id = catalog.put(path)
    catalog.archive(tape_ids)
    catalog.evict_all()
    return file_id


def set_disabled(catalog, names, is_disabled=True):
    catalog.require("set_tapes_disabled", names=names, is_disabled=is_disabled)


def test_failing_tape_backs_off_under_an_alarm_until_a_mount_succeeds(catalog):
    delays_s = []
    for _ in range(9):
        fail_mount(catalog, catalog.mount(1, "verify"))
        delays_s.append(round(catalog.get_value("SELECT retry_at_s - failed_at_s FROM tapes WHERE tape_id = 1")))
    assert delays_s == [1, 1, 1, 10, 20, 40, 80, 160, 160]
    assert list_tape_alarms(catalog) == ["tape L0-000001 keeps failing, in drive-0: medium error"]
    catalog.unmount(catalog.mount(1, "verify"))
    assert list_tape_alarms(catalog) == []


def test_buffer_failures_do_not_count_against_the_tape(catalog):
    for _ in range(5):
        fail_mount(catalog, catalog.mount(1, "read"), is_buffer_failure=True)
    assert list_tape_alarms(catalog) == []


def test_only_a_recorded_segment_clears_write_failures(catalog):
    sql = "SELECT write_failure_count FROM tapes WHERE tape_id = 1"
    fail_mount(catalog, catalog.mount(1, "write"))
    catalog.unmount(catalog.mount(1, "erase"))
    assert catalog.get_value(sql) == 1
    create_evicted_file(catalog)
    assert catalog.get_value(sql) == 0


@pytest.mark.parametrize("is_foreign", [False, True])
def test_recall_fails_if_its_only_tape_does_not_pass_the_checks(catalog, is_foreign):
    create_evicted_file(catalog)
    set_disabled(catalog, ["L1-000001"])
    request_id = catalog.stage("/f")
    if is_foreign:
        catalog.require("report_tape_loss", tape_id=4, generation=1, intact_length=0)
        catalog.require("report_foreign_cartridge", tape_id=1, generation=1, is_foreign=True)
    for _ in range(0 if is_foreign else 4):
        fail_mount(catalog, catalog.mount(1, "read"), is_check_failure=True)
    catalog.maintain()
    assert catalog.get_stage_states(request_id) == {"/f": "failed"}


def test_recall_from_an_unloadable_tape_fails_after_a_backward_clock_step(catalog):
    create_evicted_file(catalog)
    set_disabled(catalog, ["L1-000001"])
    request_id = catalog.stage("/f")
    catalog.query("UPDATE recall_jobs SET created_at_s = created_at_s + 86400")  # What a step of one day leaves.
    states = []
    for _ in range(4):
        fail_mount(catalog, catalog.mount(1, "read"), is_check_failure=True)
        catalog.maintain()
        states.append(catalog.get_stage_states(request_id)["/f"])
    assert [state == "failed" for state in states] == [False, False, False, True]


def test_reroute_passes_jobs_that_cannot_move(catalog):
    definition = catalog.get_value("SELECT pg_get_functiondef('reroute_recalls'::regproc)")
    assert ":= 2000;" in definition
    catalog.query(definition.replace(":= 2000;", ":= 2;"))
    file_ids = [create_evicted_file(catalog, f"/{index}", (1, tape_id)) for index, tape_id in enumerate([4, 4, 5])]
    set_disabled(catalog, ["L1-000001", "L1-000002"])
    catalog.stage("/0", "/1", "/2")
    set_disabled(catalog, ["L0-000001"])
    set_disabled(catalog, ["L1-000002"], False)
    catalog.require("reroute_recalls", term=catalog.term, tape_id=1)
    assert catalog.query("SELECT file_id, tape_id FROM recall_jobs ORDER BY 1") == list(zip(file_ids, [1, 1, 5]))


@pytest.mark.parametrize("next_kind", ["read", "verify", None])
def test_read_error_of_a_prefetch_is_confirmed_or_refuted(catalog, next_kind):
    def fail_read(kind):
        mount = catalog.mount(1, kind)
        catalog.require("report_read_failure", mount_id=mount["mount_id"], file_id=file_id, position=10,
                        is_data_wrong=False, message="medium error")
        fail_mount(catalog, mount)

    file_id = create_evicted_file(catalog)
    fail_read("read")
    assert catalog.look_up("/f")["locality"] == "tape"
    if next_kind:
        fail_read(next_kind)
    else:
        catalog.confirm_read_backs()
        assert catalog.query("SELECT tape_id FROM segments WHERE is_read_back") == [(1,)]
    assert catalog.query("SELECT tape_id FROM segments WHERE is_damaged") == ([(1,)] if next_kind else [])


def test_migrating_file_is_archived_with_the_copies_of_its_own_class(catalog):
    for index in range(2):
        catalog.require("define_storage_class", name=f"only-{index}", pools=[f"pool-{index}"])
    catalog.require("set_directory_class", path="/", storage_class="only-0")
    catalog.put("/f")
    catalog.require("start_migration", path="/", storage_class="only-1")
    catalog.maintain()
    catalog.archive([4])
    assert catalog.look_up("/f")["locality"] == "disk"
    catalog.archive([1])
    assert catalog.look_up("/f")["locality"] == "disk_and_tape"
