"""`fta-bench replay` on small traces."""

import json
import signal
import subprocess

import harness
import pytest

CLUSTER = {"catalog_members": 1, "buffer_nodes": 3, "tape_servers": 2, "drives": 4, "tapes": 40,
           "tape_capacity_bytes": 20_000_000, "buffer_capacity_bytes": 20_000_000, "mount_s": 0.1, "unmount_s": 0.1,
           "full_locate_s": 0.1, "flush_s": 0.01, "reclaim_deadline_s": 20}


def make_operation(time_s, op, user="daq", **fields):
    return {"t": time_s, "op": op, "user": user, **fields}


def make_preloads(directory, file_count, size, tape):
    return [{"op": "preload", "path": f"{directory}/f{index}", "size": size, "tape": tape}
            for index in range(file_count)]


def list_paths(lines):
    return [line["path"] for line in lines]


@pytest.fixture
def replay(make_cluster, tmp_path):
    processes = []

    class Replay:
        cluster = make_cluster()
        report_path = tmp_path / "report.json"

        def start(self, lines, *arguments):
            trace_path = tmp_path / "trace.jsonl"
            trace_path.write_text("\n".join(map(json.dumps, [{"version": 1, "cluster": CLUSTER}, *lines])))
            command = [harness.BIN_DIRECTORY / "fta-bench", "replay", trace_path, "--dir", self.cluster.directory,
                       "--report", self.report_path, *arguments]
            processes.append(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
            return processes[-1]

        def run(self, lines, *arguments, expected_status=0):
            process = self.start(lines, *arguments)
            log = process.communicate()[1]
            assert process.returncode == expected_status, log
            self.check_stopped()
            return json.loads(self.report_path.read_text())

        def check_stopped(self):
            assert not any(node["pid"] for node in self.cluster.get_nodes(is_current=True))

    yield Replay()
    for process in processes:
        process.terminate()
        process.wait()


def test_every_operation(replay):
    kept = make_preloads("/old/100% a+b", 6, 300_000, 0)
    deleted = make_preloads("/old/deleted", 4, 1, 0) + make_preloads("/old/deleted/empty", 1, 0, 1)
    sizes = [0, 1, 3_000_000, 5000]
    report = replay.run([
        *kept, *deleted,
        *(make_operation(0, "put", path=f"/new/f{index}", size=size) for index, size in enumerate(sizes)),
        make_operation(0, "get", "reader", path=kept[5]["path"]),
        make_operation(0, "recall", "analyst1", paths=list_paths(kept[:2] + deleted[-1:]) + ["/missing"]),
        make_operation(0, "recall", "campaign", paths=list_paths(kept[2:5])),
        make_operation(1, "kill", role="tape", restart_after_s=1),
        make_operation(2, "delete_prefix", path="/old/deleted/"),
        make_operation(2, "recall", "campaign", paths=list_paths(deleted)),
        make_operation(3, "delete", paths=["/new/f3", "/missing"]),
        make_operation(3, "put", path="/new/f3", size=7000),
        make_operation(3, "get", "reader", path="/new/f3"),
    ], "--verify-all")
    assert (report["violation_count"], report["unfinished_count"], report["refused_put_count"]) == (0, 0, 0)
    assert report["counts"]["interactive_waits"] == 2
    assert report["counts"]["gets_not_on_disk"] >= 1
    assert report["counts"]["killed_nodes"] == 1
    assert report["counts"]["files_verified_from_tape"] >= 2
    assert report["archived_bytes"] >= 3_000_001
    assert report["mount_count"] > 0 and report["drive_seconds"]["mount"] > 0
    assert report["reclaim_delay_max_s"] > 0


def test_drain_outage_and_campaign_larger_than_the_buffer(replay):
    old = make_preloads("/old", 15, 1_000_000, 0) + make_preloads("/older", 15, 1_000_000, 1)
    report = replay.run([
        *old,
        {"t": 0, "op": "set_drives_up", "count": 0},
        *(make_operation(1, "put", path=f"/new/f{index}", size=1_000_000) for index in range(20)),
        make_operation(1, "recall", "campaign", paths=list_paths(old)),
        {"t": 5, "op": "set_drives_up", "count": 2},
    ], "--skip-reclaim", "--set", "tape_copies=1", "--set", "buffer_capacity_bytes=8MB")
    assert report["refused_put_count"] > 0 and not report["meets_gates"]
    assert report["archived_bytes"] == 20_000_000
    assert report["tape_read_bytes"] >= 30_000_000
    assert report["campaign_wait_p99_s"] > 4
    assert report["reclaim_delay_max_s"] is None


def test_file_above_the_recall_and_repack_limits_is_recalled_and_repacked(replay):
    large, small = make_preloads("/large", 1, 10_000_000, 0) + make_preloads("/small", 1, 100, 0)
    report = replay.run([
        large, small,
        make_operation(0, "recall", "analyst", paths=[large["path"]]),
        make_operation(0, "delete", paths=[small["path"]]),
    ])
    assert report["counts"]["interactive_waits"] == 1
    assert report["reclaim_delay_max_s"] > 0


def test_unfinished_work_fails_the_run(replay):
    lines = [{"t": 0, "op": "set_drives_up", "count": 0}, make_operation(2, "put", path="/f", size=10)]
    report = replay.run(lines, "--stall-timeout-s", "5", expected_status=1)
    assert "line 3 (put /f) was still waiting to be archived" in report["unfinished"][0]
    assert report["archive_wait_p99_s"] >= 5


def test_signal_stops_the_cluster(replay):
    process = replay.start([make_operation(3600, "put", path="/f", size=10)])
    assert any("Replaying" in line for line in process.stderr)
    process.send_signal(signal.SIGTERM)
    assert "interrupted" in process.communicate()[1]
    assert process.returncode == 1
    replay.check_stopped()


def test_malformed_trace_starts_nothing(replay):
    process = replay.start([make_operation(0, "put", path="/f")])
    assert "line 2: size is missing" in process.communicate()[1]
    assert process.returncode == 1
    assert not list(replay.cluster.directory.iterdir())
