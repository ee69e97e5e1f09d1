"""Runs Patroni with one rule added: a primary that has lost the leader key never gets it back without a promotion.

Patroni 3.0.2 breaks that rule in two ways, and then rewinds the real primary, with its acknowledged commits. See
journal/catalog-failover.md. Each other replacement states its reason. The supervisor embeds this file.
"""

import os
import time
from typing import Any

from patroni.__main__ import main
from patroni.api import RestApiHandler
from patroni.dcs import catch_return_false_exception
from patroni.dcs.etcd3 import Etcd3
from patroni.ha import Ha, _MemberStatus
from patroni.postgresql.postmaster import PostmasterProcess

original_is_healthiest_node = Ha.is_healthiest_node
original_fetch_node_status = Ha.fetch_node_status
original_handle_dcs_error = Ha._handle_dcs_error
original_parse_request = RestApiHandler.parse_request
clock_offset_s = time.time() - time.monotonic()


def renew_leader_key(etcd: Any) -> bool:
    """Renews only the lease that the key already has. The original overwrites the key if its cached view is stale."""
    leader = etcd.cluster and etcd.cluster.leader
    if not leader or leader.session != etcd._lease:
        return False
    etcd._run_and_handle_exceptions(etcd._do_refresh_lease, True, retry=etcd.retry)
    # An expired lease is replaced by a new one, and the key has expired with it.
    return bool(leader.session == etcd._lease)


def is_healthiest_node(ha: Any) -> bool:
    """Makes a running primary demote itself. The original lets it take an absent key without calling pre_promote."""
    return not ha.state_handler.is_leader() and bool(original_is_healthiest_node(ha))


def fetch_node_status(ha: Any, member: Any) -> Any:
    """Saves a failover the 2 s that Patroni waits for an unresponsive former primary. The supervisor decides anyway."""
    if ha.cluster.is_unlocked() and member.name == ha.cluster.sync.leader:
        return _MemberStatus.unknown(member)
    return original_fetch_node_status(ha, member)


def handle_dcs_error(ha: Any) -> Any:
    """Keeps the primary while its lease can be valid. The original demotes it during an election in etcd."""
    return "etcd is not accessible" if ha.is_leader() else original_handle_dcs_error(ha)


def is_postmaster_process(process: Any) -> bool:
    """Compares the working directory. The original compares start times, which differ after a step of the clock."""
    try:
        return os.path.samefile(f"/proc/{process.pid}/cwd", process._postmaster_pid["data_dir"])
    except (OSError, KeyError):
        return False


def get_steady_time() -> float:
    """Ignores clock steps. After a step back, Patroni would pause its loop and its lease renewals for that long."""
    return clock_offset_s + time.monotonic()


def parse_request(handler: Any) -> bool:
    """Requires the password for every request. The original answers reads without it."""
    return bool(original_parse_request(handler) and handler.server.check_access(handler))


assert hasattr(Etcd3, "_update_leader"), "unsupported Patroni version"
Etcd3._update_leader = catch_return_false_exception(renew_leader_key)
Ha.is_healthiest_node = is_healthiest_node
Ha.fetch_node_status = fetch_node_status
Ha._handle_dcs_error = handle_dcs_error
PostmasterProcess._is_postmaster_process = is_postmaster_process
RestApiHandler.parse_request = parse_request
time.time = get_steady_time

if __name__ == "__main__":
    main()
