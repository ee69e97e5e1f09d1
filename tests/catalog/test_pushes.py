"""R2: of the concurrent attempts of a pushing COPY, only one may deliver the file."""


def test_only_one_attempt_holds_the_delivery(catalog):
    identity = catalog.create_identity()

    def record_push(state, attempt_id):
        record = catalog.require("record_push", identity=identity, path="/file", conditions="destination",
                                 record={"state": state, "attempt_id": attempt_id})
        return record["state"], record["attempt_id"]

    assert record_push("sent", "first") == record_push("sent", "first") == ("sent", "first")
    assert record_push("sent", "second") == record_push("unsent", "second") == ("sent", "first")
    assert record_push("unsent", "first") == ("unsent", "first")
    assert record_push("sent", "second") == record_push("unsent", "first") == ("sent", "second")
    assert record_push("verified", "third") == record_push("unsent", "third") == ("verified", "third")
