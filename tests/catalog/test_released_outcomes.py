"""R2 across an upgrade: a repeat finds the outcome that an earlier version has stored under the client's key alone."""

import json

import pytest


@pytest.mark.parametrize("function, fields, fingerprint", [
    ("add_blank_tapes", {"library": "L0", "pool": "", "tape_count": 1, "capacity_bytes": 0},
     'add_blank_tapes {"pool": "", "library": "L0", "tape_count": 1, "capacity_bytes": 0}'),
    ("start_migration", {"path": "/", "storage_class": "default"},
     'start_migration {"path": "/", "storage_class": "default"}'),
    ("remove_pool", {"name": "extra"}, "remove_pool extra")])
def test_repeat_returns_the_outcome_from_before_the_upgrade(catalog, function, fields, fingerprint):
    request = {"identity": catalog.create_identity(), **fields}
    outcome = {"attempt": "first"}
    catalog.query(f"SELECT fta.store_outcome('{json.dumps(request)}', '{fingerprint}', '{json.dumps(outcome)}')")
    catalog.require("create_pool", identity=request["identity"], name="extra")
    assert catalog.call(function, **request) == outcome
    assert catalog.get_value("SELECT ARRAY[(SELECT count(*) FROM tapes), (SELECT count(*) FROM pools)]") == [6, 3]
