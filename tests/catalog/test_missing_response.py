"""A function that returns null, as after the loss of a row, must not commit without an answer."""

import psycopg2
import pytest


def test_null_response_fails_the_transaction(catalog):
    catalog.query("DELETE FROM leader")
    with pytest.raises(psycopg2.errors.DataCorrupted):
        catalog.call("list_nodes")
