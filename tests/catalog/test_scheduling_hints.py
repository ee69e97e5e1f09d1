"""Popular datasets, prefetch offers and the size of a batch."""

import pytest


@pytest.fixture
def file_ids(catalog):
    """Five files of one dataset that are only on tapes 1 and 4."""
    ids = [catalog.put(f"/dataset/{index}") for index in range(5)]
    catalog.archive()
    catalog.evict_all()
    return ids


def set_hints(catalog, writes_batches=False):
    catalog.require("apply_decisions", term=catalog.term, mounts=[], popularity_window_s=10**5, library_costs=[
        {"library_id": server["library_id"], "read_cost": index, "prefetch_horizon_s": 500,
         "writes_batches": writes_batches} for index, server in enumerate(catalog.servers)])


def end_burst(catalog):
    catalog.query("UPDATE dataset_requests SET request_times_s[1] = request_times_s[1] - 1000")


def get_replica_state(catalog, file_id):
    notices = catalog.require("poll_replica_notices", incarnation=catalog.buffers[0]["incarnation"], limit=1000)
    return [notice["state"] for notice in notices if notice["file_id"] == file_id][-1]


def test_the_second_burst_of_requests_offers_the_files_that_are_only_on_tape(catalog, file_ids):
    mount = catalog.mount(1, "read")
    set_hints(catalog)

    def get_offer():
        return catalog.require("get_prefetch_offer", mount_id=mount["mount_id"], position=500)

    catalog.stage("/dataset/1")
    catalog.publish(file_ids[1])
    catalog.stage("/dataset/1")
    assert get_offer()["datasets"] == []
    end_burst(catalog)
    catalog.stage("/dataset/3")
    (dataset,) = get_offer()["datasets"]
    assert (get_offer()["horizon_s"], dataset["request_count"], dataset["file_count"]) == (500, 2, 5)
    assert sorted(segment["file_id"] for segment in dataset["segments"]) == file_ids[::2]
    catalog.query("UPDATE dataset_requests SET request_times_s[2] = request_times_s[2] - 1e5")
    assert get_offer()["datasets"] == []


def test_a_replica_without_a_request_is_kept_only_in_a_popular_dataset(catalog, file_ids):
    set_hints(catalog)
    request = catalog.build_stage("/dataset/0")
    for _ in range(2):  # A repeat is the same request.
        catalog.require("stage_files", **request)
        end_burst(catalog)
    catalog.publish(file_ids[1])
    assert get_replica_state(catalog, file_ids[1]) == "eviction_requested"
    catalog.stage("/dataset/0")
    catalog.publish(file_ids[2])
    assert get_replica_state(catalog, file_ids[2]) == "popular"
    assert catalog.evict_all() == ["removed"] * 2


def test_requests_for_one_dataset_do_not_wait_for_each_other(catalog, file_ids):
    set_hints(catalog)
    other = catalog.open_session()
    other.query("BEGIN")
    other.require("stage_files", **catalog.build_stage("/dataset/0"))
    catalog.query("SET statement_timeout = '10s'")
    assert catalog.get_stage_states(catalog.stage("/dataset/1")) == {"/dataset/1": "submitted"}
    other.query("COMMIT")


@pytest.mark.parametrize("writes_batches, age_s, expected_count", [
    (True, 0, 8), (True, 300, 5), (True, 5000, 2), (False, 0, 2)])
def test_a_batch_shrinks_with_the_age_of_its_first_job(catalog, writes_batches, age_s, expected_count):
    for index in range(10):
        catalog.put(f"/dataset/{index}")
    catalog.query("UPDATE archive_jobs SET created_at_s = created_at_s - %s", age_s)
    mount = catalog.mount(1, "write")
    set_hints(catalog, writes_batches)
    claim = catalog.claim(mount, min_bytes=100, max_bytes=200, max_batch_bytes=899, batch_bytes_per_s=1)
    assert (len(claim["jobs"]), claim["is_batch"]) == (expected_count, writes_batches)


def test_a_young_job_is_left_to_a_mount_with_a_local_replica(catalog):
    old_id, young_id = catalog.put("/dataset/old"), catalog.put("/dataset/young")
    catalog.query(f"UPDATE archive_jobs SET created_at_s = created_at_s - 1000 WHERE file_id = {old_id}")
    mount = catalog.mount(1, "write")

    def claim_files(local_node_ids):
        claim = catalog.claim(mount, local_wait_s=1000, local_node_ids=local_node_ids)
        assert claim["is_waiting"]
        return [job["file_id"] for job in claim["jobs"]]

    assert claim_files([catalog.servers[0]["node_id"]]) == [old_id]
    assert claim_files([]) == []
    assert claim_files([catalog.buffers[1]["node_id"]]) == [young_id]
