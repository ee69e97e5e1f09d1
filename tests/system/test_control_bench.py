"""`fta-bench control-plane` at a small scale. It checks the cluster's answers itself."""

import subprocess

import harness


def run_benchmark(directory, *arguments):
    settings = {"catalog_members": 1, "tape_servers": 2, "drives": 4, "tapes": 60, "mount_s": 0.1, "unmount_s": 0.1,
                "full_locate_s": 0.1, "catalog_shared_buffers_bytes": "64MiB"}
    return subprocess.run([harness.BIN_DIRECTORY / "fta-bench", "control-plane", "--dir", directory, *arguments,
                           *(f"--set={key}={value}" for key, value in settings.items())],
                          capture_output=True, text=True, timeout=300)


def test_measures_report_their_figures(make_cluster):
    result = run_benchmark(make_cluster().directory, "--files=4000", "--tapes=20", "--window-s=1", "--put-duration-s=1",
                           "--clients=4", "lookup", "recall", "put", "delete-directory", "delete-list", "audit")
    assert result.returncode == 0, result.stderr
    figures = {name: float(value) for name, value in map(str.split, result.stdout.splitlines())}
    for name in ("lookups_per_s", "recall_queue_s", "recall_decision_p99_ms", "recall_takeover_s",
                 "put_archived_per_s", "delete_directory_purged_s", "delete_list_acknowledged_s",
                 "peak_tape_memory_mib"):
        assert figures[name] > 0, name
