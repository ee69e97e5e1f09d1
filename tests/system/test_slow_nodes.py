"""One failed, slow or overloaded buffer node does not reach the user."""

import concurrent.futures
import contextlib
import itertools
import os
import signal
import threading
import time

import pytest

from harness import wait_until

CONTENT = os.urandom(96 << 20)  # Half of it is more than the buffers of a stream hold.
HALF_BYTES = len(CONTENT) // 2
SLOW_ALARM = "the node is slow"
STALL_S = 0.9
REACTION_TIMEOUT_S = 30  # Below the I/O timeouts, which end a stream to a hung disk after a minute.


def list_holders(cluster):
    """Of the only file."""
    return sorted(row[0] for row in cluster.query_catalog("SELECT name FROM replicas JOIN nodes USING (node_id)"))


def list_nodes_with_files(cluster, pattern):
    return [name for name in cluster.get_node_names("buffer")
            for _ in cluster.get_data_directory(name).glob(f"replicas/*/{pattern}")]


def list_slow_nodes(cluster):
    return [alarm["source"] for alarm in cluster.run_fta_json("status")["alarms"] if SLOW_ALARM in alarm["message"]]


def upload_with_fault(cluster, inject_fault, is_chunked=False):
    """Uploads /file to buffer-0. Halfway, it calls `inject_fault` with the node of one remote replica."""
    failed_names = []

    class Body:
        def __iter__(self):
            yield CONTENT[:HALF_BYTES]
            failed_names.append(list_nodes_with_files(cluster, "*.partial")[1])
            inject_fault(failed_names[0])
            yield CONTENT[HALF_BYTES:]

        def __len__(self):
            return len(CONTENT)

    cluster.write_file("/file", iter(Body()) if is_chunked else Body(), endpoint=0, timeout=REACTION_TIMEOUT_S)
    return failed_names[0]


def check_two_replicas(cluster):
    holders = list_holders(cluster)
    assert len(set(holders)) == len(holders) == 2
    wait_until(lambda: list_nodes_with_files(cluster, "*") == holders, description="the unlink of the failed replica")
    assert cluster.read_file("/file") == CONTENT
    cluster.check_audit()


@contextlib.contextmanager
def stall_periodically(cluster, name, stall_s):
    """Stops the process for `stall_s` of each second."""
    pid, is_done = cluster.get_node(name)["pid"], threading.Event()

    def run_cycles():
        while not is_done.wait(1 - stall_s):
            os.kill(pid, signal.SIGSTOP)
            is_done.wait(stall_s)
            os.kill(pid, signal.SIGCONT)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        cycles = executor.submit(run_cycles)
        try:
            yield
        finally:
            is_done.set()
            cycles.result()


@pytest.fixture
def undrained_cluster(cluster):
    cluster.run_fta("drive", "down", "--all")
    return cluster


@pytest.mark.parametrize("fault, is_expired, is_chunked", [("kill", False, False), ("kill", True, True),
                                                           ("pause", False, False), ("pause", True, False)])
def test_upload_survives_the_failure_of_its_peer(undrained_cluster, fault, is_expired, is_chunked):
    cluster = undrained_cluster

    def inject_fault(name):
        getattr(cluster, fault)(name)
        if is_expired:
            wait_until(lambda: cluster.query_catalog("SELECT NOT is_alive FROM nodes WHERE name = %s", name)[0][0])

    failed_name = upload_with_fault(cluster, inject_fault, is_chunked)
    assert list_holders(cluster) == sorted(set(cluster.get_node_names("buffer")) - {failed_name})
    (cluster.start if fault == "kill" else cluster.resume)(failed_name)
    cluster.up()
    wait_until(lambda: cluster.query_catalog("SELECT bool_and(is_alive) FROM nodes")[0][0])
    check_two_replicas(cluster)


@pytest.mark.settings(buffer_nodes=2)
def test_upload_survives_the_restart_of_the_only_peer(undrained_cluster):
    def restart_node(name):
        undrained_cluster.kill(name)
        undrained_cluster.up()

    upload_with_fault(undrained_cluster, restart_node)
    check_two_replicas(undrained_cluster)


@pytest.mark.settings(buffer_nodes=4)
def test_gateway_without_a_replica_copies_from_the_surviving_peer(undrained_cluster):
    cluster = undrained_cluster
    cluster.run_fta("node", "drain", "buffer-0")
    cluster.kill("buffer-0")  # After its restart, it is certain to know that it drains.
    cluster.up()
    failed_name = upload_with_fault(cluster, cluster.kill)
    assert not {"buffer-0", failed_name} & set(list_holders(cluster))
    cluster.up()
    check_two_replicas(cluster)


def test_upload_survives_the_failure_of_the_local_disk(undrained_cluster):
    cluster = undrained_cluster
    with contextlib.ExitStack() as faults:
        upload_with_fault(cluster, lambda _: faults.enter_context(
            cluster.arm_fault_point("disk.write_error", "error", node_names=["buffer-0"])))
    assert list_holders(cluster) == ["buffer-1", "buffer-2"]
    check_two_replicas(cluster)


def test_upload_leaves_a_hung_disk_under_an_alarm(undrained_cluster):
    cluster = undrained_cluster
    with contextlib.ExitStack() as faults:
        slow_name = upload_with_fault(cluster, lambda name: faults.enter_context(
            cluster.arm_fault_point("disk.write_error", "pause", node_names=[name])))
        assert slow_name not in list_holders(cluster)
        assert wait_until(lambda: list_slow_nodes(cluster)) == [slow_name]
    wait_until(lambda: not list_slow_nodes(cluster), description="the end of the alarm")
    check_two_replicas(cluster)


def test_requests_avoid_a_node_that_runs_for_a_tenth_of_each_second(undrained_cluster):
    cluster = undrained_cluster
    paths = [f"/before/{index}" for index in range(20)]
    for path in paths:
        cluster.write_file(path, path.encode(), endpoint=2)

    def read_served_bytes():
        metrics = cluster.get("/metrics", endpoint=2).text.splitlines()
        return [line for line in metrics if '"buffer_read_bytes"' in line or '"buffer_written_bytes"' in line]

    with stall_periodically(cluster, "buffer-2", STALL_S):
        assert wait_until(lambda: list_slow_nodes(cluster), REACTION_TIMEOUT_S) == ["buffer-2"]
        time.sleep(2)  # For the node lists of the gateways.
        served_bytes = read_served_bytes()
        for path, endpoint in itertools.product(paths, [0, 1]):
            cluster.write_file(f"{path}-{endpoint}", b"content", endpoint=endpoint)
            assert cluster.read_file(path, endpoint=endpoint) == path.encode()
        responses = [cluster.put("/choice", b"content", endpoint=endpoint, headers={"Prefer": "fast-gateway"})
                     for endpoint in (0, 2)]
        assert [response.status_code for response in responses] == [201, 504]
        cluster.write_file("/no-choice", b"", endpoint=2)
    wait_until(lambda: not list_slow_nodes(cluster), description="the end of the alarm")
    assert len(served_bytes) == 2 and sorted(read_served_bytes()) == sorted(served_bytes)


@pytest.mark.parametrize(("sent_fraction", "expected_status"), [(0.25, 504), (0.9, 201)])
def test_gateway_that_turns_slow_refuses_an_upload_unless_it_is_nearly_complete(undrained_cluster, sent_fraction,
                                                                                expected_status):
    cluster = undrained_cluster
    content = CONTENT[:8 << 20]
    sent_bytes = int(sent_fraction * len(content))
    stalls = contextlib.ExitStack()

    class Body:
        def __iter__(self):
            yield content[:sent_bytes]
            stalls.enter_context(stall_periodically(cluster, "buffer-2", STALL_S))
            assert wait_until(lambda: list_slow_nodes(cluster), REACTION_TIMEOUT_S) == ["buffer-2"]
            time.sleep(2)  # For the gateway's node list.
            yield content[sent_bytes:]

        def __len__(self):
            return len(content)

    headers = {"Prefer": "fast-gateway", "Idempotency-Key": "upload"}
    with stalls:
        assert cluster.put("/file", Body(), endpoint=2, headers=headers).status_code == expected_status
        assert cluster.put("/file", content, endpoint=0, headers=headers).status_code == 201
    assert cluster.read_file("/file") == content
    cluster.check_audit()


@pytest.mark.settings(buffer_nodes=4)
def test_no_node_is_slow_when_all_are_overloaded(undrained_cluster):
    cluster = undrained_cluster
    names, content = cluster.get_node_names("buffer"), CONTENT[:16 << 20]
    end_s = time.monotonic() + 15

    def transfer_files(endpoint):
        while time.monotonic() < end_s:
            cluster.write_file(f"/{endpoint}", content, endpoint=endpoint)
            assert cluster.read_file(f"/{endpoint}", endpoint=endpoint - 1) == content

    with contextlib.ExitStack() as stalls, concurrent.futures.ThreadPoolExecutor() as executor:
        for name in names:
            stalls.enter_context(stall_periodically(cluster, name, 0.7))
            time.sleep(0.13)
        list(executor.map(transfer_files, range(len(names))))
    assert [line for name in names for line in cluster.read_log(name).splitlines() if SLOW_ALARM in line] == []


@pytest.mark.settings(drive_rate_bytes_per_s="20MB/s")
def test_drives_continue_from_the_other_replica_if_a_disk_hangs(undrained_cluster):
    cluster = undrained_cluster
    cluster.write_file("/file", CONTENT)
    with contextlib.ExitStack() as faults:
        with cluster.arm_fault_point("archive.after_block", "pause", role="tape") as drive_pause:
            cluster.run_fta("drive", "up", "--all")
            drive_pause.wait_until_reached()
            disk_pauses = [faults.enter_context(cluster.arm_fault_point("disk.read_error", "pause", node_names=[name]))
                           for name in list_holders(cluster)]
        # The drives choose their source, so the disk that they read first stays hung.
        hung_disk, *_ = wait_until(lambda: [pause for pause in disk_pauses if pause.get_reached_nodes()])
        disk_pauses.remove(hung_disk)
        disk_pauses[0].disarm()
        cluster.wait_until_archived(["/file"], REACTION_TIMEOUT_S)
    cluster.check_audit()


@pytest.mark.settings(drive_rate_bytes_per_s="40MB/s")
@pytest.mark.parametrize("fault", ["hung_disk", "kill"])
def test_recall_goes_to_another_node_if_its_destination_fails(cluster, fault):
    cluster.write_file("/file", CONTENT)
    cluster.evict(["/file"])
    request_id = cluster.stage(["/file"])
    [name] = wait_until(lambda: list_nodes_with_files(cluster, "*.partial"), interval_s=0.01)
    with cluster.arm_fault_point("disk.write_error", "pause", node_names=[name]) as fault_point:
        fault_point.wait_until_reached()
        if fault == "kill":
            cluster.kill(name)
        cluster.wait_until_staged(request_id, REACTION_TIMEOUT_S)
        assert name not in list_holders(cluster)
    assert cluster.read_file("/file") == CONTENT
    assert not any("the recall stays queued" in cluster.read_log(server) for server in cluster.get_node_names("tape"))


@pytest.mark.settings(buffer_nodes=5, redirect_threshold_bytes="1MB")
@pytest.mark.parametrize("endpoints, size", [(range(5), 20 << 20), ([0], 2 << 20)], ids=["all_gateways", "one_gateway"])
def test_cached_replicas_follow_demand(cluster, endpoints, size):
    content = CONTENT[:size]
    cluster.write_file("/file", content, endpoint=0)
    cluster.wait_until_archived(["/file"])
    for endpoint in endpoints:
        assert cluster.read_file("/file", endpoint=endpoint) == content
    assert len(list_nodes_with_files(cluster, "*")) == 2

    def read_concurrently():
        with concurrent.futures.ThreadPoolExecutor(10) as executor:
            assert all(executor.map(lambda endpoint: cluster.read_file("/file", endpoint=endpoint) == content,
                                    itertools.islice(itertools.cycle(endpoints), 40)))
        return len(list_holders(cluster)) >= 4

    wait_until(read_concurrently, REACTION_TIMEOUT_S, "four replicas")
    cluster.check_audit()
    cluster.evict(["/file"])
    wait_until(lambda: list_nodes_with_files(cluster, "*") == [])


@pytest.mark.settings(drive_read_ahead_bytes="320MB")
def test_drives_read_one_file_from_both_replicas_without_a_setting(undrained_cluster):
    """The setting is obsolete, and must not keep a cluster from starting."""
    cluster = undrained_cluster
    cluster.write_file("/file", CONTENT)
    cluster.run_fta("drive", "up", "tape-0-drive-0")

    def has_served_reads(name):
        metrics = cluster.get("/metrics", endpoint=cluster.get_node(name)["url"]).text
        return '{event="buffer_read_bytes"} 0\n' not in metrics

    wait_until(lambda: all(map(has_served_reads, list_holders(cluster))), REACTION_TIMEOUT_S)
