"""One batch can hold the requests of different processes, some of them fenced."""

REVOKED_INCARNATION = 999


def get_error_codes(responses):
    return [response.get("error_code") if isinstance(response, dict) else None for response in responses]


def test_each_upload_is_fenced_by_its_own_incarnation(catalog):
    incarnations = [REVOKED_INCARNATION] + [node["incarnation"] for node in catalog.buffers] + [REVOKED_INCARNATION]
    requests = [{"identity": catalog.create_identity(), "path": f"/file-{index}", "may_replace": False,
                 "incarnation": incarnation, "file_id": incarnation << 36 | 100 + index,
                 "replicas": [{"replica_id": catalog.generate_id(), "node_id": 1}]}
                for index, incarnation in enumerate(incarnations)]
    assert get_error_codes(catalog.call_batch("begin_upload", requests)) == ["fenced", None, None, "fenced"]
    assert catalog.query("SELECT file_id FROM uploads ORDER BY 1") == [(call["file_id"],) for call in requests[1:3]]


def test_each_gateway_registers_and_aborts_its_pooled_uploads(catalog):
    def build_request(incarnation):
        unused_id = catalog.begin_upload("/unused")["file_id"]
        replicas = [{"replica_id": catalog.generate_id(), "node_id": node["node_id"]} for node in catalog.buffers]
        return {"incarnation": incarnation, "unused_file_ids": [unused_id],
                "uploads": [{"file_id": incarnation << 36 | 100, "replicas": replicas}]}
    fenced, admitted = requests = [build_request(REVOKED_INCARNATION), build_request(catalog.buffers[1]["incarnation"])]
    for _ in range(2):
        assert get_error_codes(catalog.call_batch("register_uploads", requests)) == ["fenced", None]
    file_id = admitted["uploads"][0]["file_id"]
    assert dict(catalog.query("SELECT file_id, is_aborted FROM uploads")) == {
        fenced["unused_file_ids"][0]: False, admitted["unused_file_ids"][0]: True, file_id: False}
    assert catalog.get_value("SELECT max(max_file_id) FROM issued_file_ids") == file_id
    assert catalog.require("commit_upload", identity=catalog.create_identity(), path="/file", may_replace=False,
                           file_id=file_id, size=100, adler32=7)["is_stored"]


def test_each_node_evicts_polls_and_publishes_its_own_replicas(catalog):
    cached_id, pinned_id = catalog.put("/cached"), catalog.put("/pinned")
    catalog.archive()
    catalog.stage("/pinned")
    evictions = [catalog.build_eviction(0) | {"incarnation": REVOKED_INCARNATION}, catalog.build_eviction(1),
                 catalog.build_eviction(0)]
    fenced, *states = catalog.call_batch("evict_replicas", evictions)
    assert (fenced["error_code"], states) == ("fenced", [["removed", "removed"], ["removed", "recall"]])

    polls = [{"incarnation": eviction["incarnation"], "limit": 100} for eviction in evictions]
    fenced, *notices = catalog.call_batch("poll_replica_notices", polls)
    assert fenced["error_code"] == "fenced"
    assert [{notice["file_id"]: notice["state"] for notice in own} for own in notices] == [
        {cached_id: "removed", pinned_id: "removed"}, {cached_id: "removed", pinned_id: "recall"}]
    polls[1]["confirmed_notice_ids"] = [notice["notice_id"] for own in notices for notice in own]
    polls[2]["deferred_notice_ids"] = [notice["notice_id"] for notice in reversed(notices[1][1:])]
    assert catalog.call_batch("poll_replica_notices", polls)[1:] == [[], notices[1][:1]]

    offers = [{"incarnation": poll["incarnation"], "replica_id": catalog.generate_id(), "file_id": cached_id,
               "size": 100, "adler32": 7} for poll in polls]
    assert get_error_codes(catalog.call_batch("publish_replica", offers)) == ["fenced", None, None]
    assert {replica["replica_id"]: replica["node_id"] for replica in catalog.look_up("/cached")["replicas"]} == {
        offers[1]["replica_id"]: catalog.buffers[1]["node_id"], offers[2]["replica_id"]: catalog.buffers[0]["node_id"]}


def test_conflicting_commits_of_one_batch_take_effect_in_some_order(catalog):
    catalog.put("/a/old")
    first, rival, below, reused = (catalog.begin_upload(path) | {"may_replace": False}
                                   for path in ("/a/new", "/a/new", "/a/new/below", "/a/other"))
    responses = catalog.call_batch("commit_upload",
                                   [first, first, rival, below, reused | {"identity": first["identity"]}])
    assert get_error_codes(responses) == [None, None, "already_exists", "not_a_directory", "invalid_argument"]
    assert responses[0] == responses[1]
    assert len(catalog.look_up("/a/new")["replicas"]) == 2
    assert catalog.query("SELECT DISTINCT file_id FROM replica_notices WHERE is_unlink_order ORDER BY 1") == [
        (request["file_id"],) for request in (rival, below, reused)]
