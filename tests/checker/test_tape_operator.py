"""A tape is added only in the documented state."""

import pytest

from tape_operator import find_blocked_tape


@pytest.mark.parametrize("changes, is_blocked", [
    ({}, True), ({"state": "repacking"}, False), ({"free_bytes": 5}, False), ({"scratch_tape_count": 1}, False),
    ({"damaged_copy_count": 1}, False)])
def test_blocked_tape(changes, is_blocked):
    values = {"name": "pool-0", "pool": "pool-0", "state": "lost", "live_bytes": 5, "free_bytes": 4,
              "scratch_tape_count": 0, "damaged_copy_count": 0, **changes}
    assert bool(find_blocked_tape({"tape": {**values, "pools": [values]}}, [values])) == is_blocked
