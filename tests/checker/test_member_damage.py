"""A damaged page counts as undetected only after the member has written its shared buffers."""

import contextlib
from types import SimpleNamespace

import pytest

import member_damage


@pytest.mark.parametrize("is_page_intact_in_buffers", [False, True])
def test_checkpoint_without_effect_is_repeated(monkeypatch, is_page_intact_in_buffers):
    """The first CHECKPOINT meets a failover, so the member's redo position stays before its replay position."""
    redo_positions = [10]
    member = SimpleNamespace(get_wal_position=lambda: 20, get_redo_position=lambda: redo_positions[-1])
    monkeypatch.setattr(member_damage, "open_member", lambda *_: member)
    monkeypatch.setattr(member_damage, "wait_for_primary", lambda *_: "catalog-0")
    monkeypatch.setattr(member_damage, "write_checkpoint",
                        lambda *_: redo_positions.append(10 * len(redo_positions)))
    injector = SimpleNamespace(cluster=SimpleNamespace(list_nodes=list), reserve_nodes=contextlib.nullcontext)
    damage = member_damage.MemberDamage(injector, None, "catalog-1", "index", "zeroed_page", is_running=False)
    damage.is_on_disk = lambda: not (is_page_intact_in_buffers and redo_positions[-1] >= 20)
    assert damage.survives_checkpoint() != is_page_intact_in_buffers
