"""R7: a client is served only if the catalog's history contains its position."""

import pytest


def open_session(catalog, cluster_id="c1", **position):
    return catalog.call("open_session", cluster_id=cluster_id, node_name="buffer-0", position=position)


@pytest.fixture(autouse=True)
def begin_two_terms(catalog):
    catalog.require("begin_term", term_id="first", timeline=2, end_lsns={})
    catalog.require("begin_term", term_id="second", timeline=4, end_lsns={"2": "0/100", "3": "0/900"})


@pytest.mark.parametrize("position", [
    {}, {"term_id": "first", "lsn": 0x100}, {"term_id": "second", "lsn": 0x1000},
    {"term_id": "", "heartbeat_count": 1, "transaction_id": 3}])
def test_position_in_the_history_is_served(catalog, position):
    assert open_session(catalog, **position) == {}


@pytest.mark.parametrize("position", [
    {"term_id": "first", "lsn": 0x101}, {"term_id": "lost", "lsn": 1}, {"term_id": "second", "lsn": 1 << 60},
    {"term_id": "", "heartbeat_count": 2}, {"term_id": "", "transaction_id": 1 << 40}])
def test_position_outside_the_history_halts_every_client(catalog, position):
    assert open_session(catalog, **position)["error_code"] == "halted"
    assert "older than what node buffer-0 has seen" in open_session(catalog)["error_message"]


def test_client_of_another_cluster_halts_only_itself(catalog):
    assert open_session(catalog, cluster_id="c2", term_id="lost", lsn=1)["error_code"] == "halted"
    assert open_session(catalog) == {}


@pytest.mark.parametrize("is_halted", [False, True])
def test_data_changes_end_with_the_last_term_that_served_a_data_node(catalog, is_halted):
    def open_data_session(**position):
        catalog.call("open_session", cluster_id="c1", node_name="buffer-0", position=position, can_change_data=True)

    assert catalog.require("get_data_change_end") == {}
    open_data_session()
    for term_id, timeline in (("third", 5), ("fourth", 6)):
        catalog.require("begin_term", term_id=term_id, timeline=timeline, end_lsns={"4": "0/A00", "5": "0/B00"})
        open_session(catalog)
    end = {"term_id": "second", "lsn": 0xA00}
    assert catalog.require("get_data_change_end") == end
    open_data_session(term_id="lost" if is_halted else "second", lsn=1)
    assert catalog.require("get_data_change_end") == (end if is_halted else {})
