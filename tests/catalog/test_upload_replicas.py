"""An open upload outlives the failure of one replica's node, but never commits that replica."""


def build_replacement(catalog, upload, node):
    return {"file_id": upload["file_id"], "kept_replica_id": upload["replicas"][0]["replica_id"],
            "replica": {"replica_id": catalog.generate_id(), "node_id": node["node_id"]}}


def list_recorded_ids(catalog):
    return [row[0] for row in catalog.query("SELECT replica_id FROM replicas ORDER BY 1")]


def list_unlink_orders(catalog):
    return [row[0] for row in catalog.query("SELECT replica_id FROM replica_notices WHERE is_unlink_order ORDER BY 1")]


def test_replica_on_a_restarted_node_does_not_commit(catalog):
    upload = catalog.begin_upload("/f")
    catalog.register("buffer-1", "buffer")
    assert catalog.call("commit_upload", **upload)["error_code"] == "fenced"
    assert list_unlink_orders(catalog) == [replica["replica_id"] for replica in upload["replicas"]]


def test_replacement_commits_although_the_restarted_node_still_has_its_replica(catalog):
    upload = catalog.begin_upload("/f")
    kept, revoked = upload["replicas"]
    node = catalog.register("buffer-1", "buffer")
    catalog.require("resolve_replicas", **node, replicas=[revoked | {"file_id": upload["file_id"]}],
                    aborts_uploads=True)
    replacement = build_replacement(catalog, upload, node)
    for _ in range(2):
        catalog.require("replace_upload_replica", **replacement)
    catalog.require("commit_upload", **upload)
    assert list_recorded_ids(catalog) == [kept["replica_id"], replacement["replica"]["replica_id"]]
    assert list_unlink_orders(catalog) == [revoked["replica_id"]]


def test_delayed_replacement_does_not_undo_a_later_one(catalog):
    upload = catalog.begin_upload("/f")
    delayed, later = [build_replacement(catalog, upload, catalog.buffers[1]) for _ in range(2)]
    catalog.require("replace_upload_replica", **later)
    assert catalog.call("replace_upload_replica", **delayed)["error_code"] == "fenced"
    catalog.require("commit_upload", **upload)
    assert list_recorded_ids(catalog)[1] == later["replica"]["replica_id"]


def test_repeated_replacement_does_not_undo_a_revocation(catalog):
    upload = catalog.begin_upload("/f")
    replacement = build_replacement(catalog, upload, catalog.buffers[1])
    catalog.require("replace_upload_replica", **replacement)
    catalog.register("buffer-1", "buffer")
    catalog.require("replace_upload_replica", **replacement)
    assert catalog.call("commit_upload", **upload)["error_code"] == "fenced"


def test_restart_of_the_gateway_ends_the_upload(catalog):
    upload = catalog.begin_upload("/f")
    catalog.register("buffer-0", "buffer")
    replacement = build_replacement(catalog, upload, catalog.buffers[1])
    assert catalog.call("replace_upload_replica", **replacement)["error_code"] == "fenced"
    assert len(list_unlink_orders(catalog)) == 2
