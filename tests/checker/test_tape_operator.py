"""A tape is added only in the documented state."""

import pytest

from tape_operator import find_blocked_tape


@pytest.mark.parametrize("changes, is_blocked", [
    ({}, True), ({"state": "repacking"}, False), ({"free_bytes": 5}, False), ({"scratch_tape_count": 1}, False),
    ({"is_healthy": False}, False), ({"tape": "other"}, False)])
def test_blocked_tape(changes, is_blocked):
    # One record serves as the pool, its tape and the copy on it.
    values = {"name": "pool-0", "pool": "pool-0", "state": "lost", "live_bytes": 5, "free_bytes": 4,
              "scratch_tape_count": 0, "tape": "pool-0", "size": 5, "is_healthy": True, **changes}
    assert bool(find_blocked_tape({"tape": {"pools": [values]}}, [values], lambda: [values])) == is_blocked
