"""Switchovers, five members, and changes of the catalog's members."""

import concurrent.futures
import os
import signal
import time

import pytest

from catalog_harness import MEMBERS, OBSERVATION_S, signal_processes, start_catalog
from harness import wait_until
from test_page_guard import install_wrapper


def test_switchovers_lose_no_commit(catalog):
    with catalog.write_continuously():
        for name in MEMBERS[1:] + MEMBERS:
            catalog.make_primary(name)
    catalog.check_recovery()


def test_switchover_works_while_the_third_member_is_down(catalog):
    _, standby, other = catalog.get_roles()
    catalog.kill(other)
    with catalog.write_continuously():
        catalog.run_fta("cluster", "switchover", standby)
    assert catalog.wait_for_leader("catalog") == standby
    catalog.check_rows()


def test_switchover_waits_while_the_third_member_recovers(make_cluster):
    bin_directory = make_cluster().directory
    hold_path = bin_directory / "hold"
    install_wrapper(bin_directory, f'while [ "$1" = -D ] && [ -e {hold_path} ]; do sleep 0.1; done\n'
                                   'exec "$server" "$@"')
    catalog = start_catalog(make_cluster().directory, postgresql_bin_directory=bin_directory)
    _, standby, other = catalog.get_roles()
    catalog.kill(other)
    hold_path.touch()
    start_count = catalog.read_log(other).count("this member is follower")
    catalog.start(other)
    wait_until(lambda: catalog.read_log(other).count("this member is follower") > start_count)
    expected_count = catalog.read_log(standby).count("this member is candidate")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        switchover = executor.submit(catalog.run_fta, "cluster", "switchover", standby)
        time.sleep(OBSERVATION_S)
        candidacy_count = catalog.read_log(standby).count("this member is candidate")
        hold_path.unlink()
        switchover.result()
    assert candidacy_count == expected_count
    assert catalog.wait_for_leader("catalog") == standby


def test_switchover_to_a_member_that_has_not_caught_up_is_refused(catalog):
    primary, standby, other = catalog.get_roles()
    catalog.kill(standby, other)
    catalog.start(standby)
    wait_until(lambda: catalog.get_node(standby, True)["detail"])
    result = catalog.run_fta("cluster", "switchover", standby, check=False)
    assert result.returncode == 1 and f"{standby} may not lead: it has not caught up" in result.stderr


def test_primary_whose_commits_hang_resigns(catalog):
    primary = catalog.wait_for_leader("catalog")
    signal_processes(catalog, [primary], " streaming ", signal.SIGSTOP)
    catalog.wait_for_leader("catalog", excluded_name=primary)
    catalog.check_recovery()


def test_standby_follows_a_cloned_primary_across_timelines_that_it_missed(catalog):
    _, standby, other = catalog.get_roles()
    catalog.copy_disk(other)
    catalog.make_primary(standby)
    catalog.make_primary(other)
    catalog.wait_until_redundant()
    catalog.kill(standby)
    catalog.replace_disk(standby, "empty")
    catalog.start(standby)
    catalog.make_primary(standby)
    names = {path.name for path in (catalog.get_data_directory(standby) / "postgresql/pg_wal").glob("*.history")}
    assert names == {f"{timeline:08X}.history" for timeline in range(2, catalog.get_timeline() + 1)}
    catalog.wait_until_redundant()
    catalog.kill(other)
    catalog.replace_disk(other, "old")
    catalog.start(other)
    catalog.check_recovery()


@pytest.fixture
def five_members(make_cluster):
    return start_catalog(make_cluster().directory, catalog_members=5)


def test_five_members_commit_while_one_restarts_and_another_is_down(five_members):
    catalog = five_members
    _, down, restarted, *_ = catalog.get_roles()
    timeline = catalog.get_timeline()
    catalog.kill(down, restarted)
    catalog.check_rows()
    catalog.start(restarted)
    wait_until(lambda: catalog.get_node(restarted, True)["detail"] == "standby")
    assert catalog.get_timeline() == timeline


def test_five_members_survive_the_loss_of_two_primaries(five_members):
    catalog, killed_names = five_members, []
    with catalog.write_continuously():
        for _ in range(2):
            wait_until(lambda: sum(node["detail"] == "standby" for node in catalog.get_nodes("catalog", True))
                       == 4 - len(killed_names))
            killed_names.append(catalog.wait_for_leader("catalog"))
            catalog.kill(killed_names[-1])
            catalog.check_rows()
        catalog.start(*killed_names)
    catalog.check_recovery()


def test_commit_of_five_members_needs_two_standbys(five_members):
    catalog = five_members
    _, _, *others = catalog.get_roles()
    pids = signal_processes(catalog, others, "walreceiver", signal.SIGSTOP)
    with catalog.write_continuously():
        acknowledged_count = len(catalog.acknowledged_ids)
        time.sleep(OBSERVATION_S / 4)
        is_unchanged = len(catalog.acknowledged_ids) == acknowledged_count
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    assert is_unchanged
    catalog.check_recovery()


def test_cold_start_of_five_members_needs_four(five_members):
    catalog = five_members
    names = catalog.get_roles()
    catalog.kill_all()
    catalog.start(*names[2:])
    catalog.check_no_primary()
    catalog.start(names[1])
    catalog.check_rows()
