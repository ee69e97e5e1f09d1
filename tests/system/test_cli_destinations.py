"""`fta get` is correct in a destination with symbolic links, read-only directories and other commands' markers."""

import os
import shutil
import subprocess

import pytest

from http_relay import call_once_at, run_relay
from test_cli_outcomes import build_command, count_pins, write_files

pytestmark = pytest.mark.settings(catalog_members=1)


def run_with_permission_checks(cluster, *arguments):
    """Runs `fta` without root's capability to write to a read-only directory."""
    prefix = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] if os.geteuid() == 0 else []
    return subprocess.run([*prefix, *build_command(cluster, *arguments)], capture_output=True, text=True, timeout=60)


@pytest.mark.parametrize("links, first_name, second_name", [
    ({"a": "b"}, "b", "a"), ({"a": "b"}, "b/file", "a/file"), ({"a": "../target", "b": "../target"}, "a", "b")],
    ids=["file", "directory", "external_target"])
@pytest.mark.parametrize("second_content", [b"first", b"second"])
def test_link_does_not_overwrite_another_file_of_the_download(shared_cluster, directory, tmp_path, links, first_name,
                                                              second_name, second_content):
    output_directory = tmp_path / "output"
    (output_directory / first_name).parent.mkdir(parents=True)
    for name, target in links.items():
        (output_directory / name).symlink_to(target)
    (output_directory / first_name).write_bytes(b"stale")
    shared_cluster.write_file(f"{directory}/{first_name}", b"first")
    shared_cluster.write_file(f"{directory}/{second_name}", second_content)
    has_conflict = second_content != b"first"
    for destination in (output_directory, f"{output_directory}/"):
        result = shared_cluster.run_fta("get", "-r", directory, destination, check=False)
        assert (output_directory / first_name).read_bytes() == b"first"
        assert result.returncode == has_conflict and (f"{second_name}: a symbolic" in result.stderr) == has_conflict
    assert all((output_directory / name).is_symlink() for name in links)


@pytest.mark.parametrize("is_recursive", [True, False])
def test_recall_needs_no_writable_destination_root(shared_cluster, directory, tmp_path, is_recursive):
    path, = write_files(shared_cluster, directory, "writable/file")
    shared_cluster.evict([path])
    (tmp_path / "writable").mkdir()
    (tmp_path / "writable/file").touch()
    (tmp_path / "file").symlink_to("writable/file")
    tmp_path.chmod(0o555)
    result = run_with_permission_checks(shared_cluster, "get", *(["-r", directory] if is_recursive else [path]),
                                        tmp_path)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "file").read_bytes() == b"content"
    assert ("fta release --request" in result.stderr) != is_recursive


def test_get_ignores_a_marker_that_its_command_has_not_locked_yet(shared_cluster, directory, tmp_path):
    path, = write_files(shared_cluster, directory, "file")
    request_id, = shared_cluster.run_fta_json("stage", path)["request_ids"]
    marker_path = tmp_path / f".fta-stage-request-{request_id}"
    marker_path.touch()
    shared_cluster.run_fta("get", path, tmp_path)
    assert marker_path.exists() and count_pins(shared_cluster, request_id) == 1


def test_get_keeps_an_archived_copy_of_a_marker(shared_cluster, directory, tmp_path):
    shared_cluster.evict(write_files(shared_cluster, directory, "file"))
    hook = call_once_at("GET", "", lambda _: shared_cluster.run_fta("put", "-r", tmp_path, directory))
    with run_relay(shared_cluster, hook) as run_relayed:
        assert run_relayed("get", "-r", directory, tmp_path).returncode == 0
    for _ in range(2):
        shared_cluster.run_fta("get", "-r", directory, tmp_path)
        assert len(list(tmp_path.glob(".fta-stage-request-*"))) == 1


def test_copy_of_a_marker_does_not_end_a_running_request(shared_cluster, directory, tmp_path):
    def download_into_copy(_):
        shutil.copytree(tmp_path / "first", tmp_path / "copy")
        marker_counts.append(len(list(tmp_path.glob("copy/.fta-stage-request-*"))))
        shared_cluster.run_fta("get", other_path, tmp_path / "copy")

    path, other_path = write_files(shared_cluster, directory, "file", "other")
    shared_cluster.evict([path])
    marker_counts = []
    with run_relay(shared_cluster, call_once_at("GET", "", download_into_copy)) as run_relayed:
        result = run_relayed("get", path, tmp_path / "first/file")
    assert marker_counts == [1] and result.returncode == 0, result.stderr
    assert (tmp_path / "first/file").read_bytes() == b"content"


def interrupt_download(cluster, path, local_path):
    """Returns the partial file. The file size limit ends the command with SIGXFSZ."""
    subprocess.run(["prlimit", "--fsize=1000", "--core=0", *build_command(cluster, "get", path, local_path)])
    partial_path, = local_path.parent.iterdir()
    return partial_path


def test_archived_partial_file_is_downloaded_like_any_other(shared_cluster, directory, tmp_path):
    content = os.urandom(2_000_000)
    shared_cluster.write_file(f"{directory}/events", content)
    partial_path = interrupt_download(shared_cluster, f"{directory}/events", tmp_path / "first/events")
    shared_cluster.run_fta("put", "-r", tmp_path / "first", directory)
    shared_cluster.run_fta("get", "-r", directory, tmp_path / "second")
    contents = {path.name: path.read_bytes() for path in (tmp_path / "second").iterdir()}
    assert contents.keys() == {"events", partial_path.name}
    assert contents["events"] == content and contents[partial_path.name] == content[:1000]


@pytest.mark.parametrize("is_token_valid", [False, True], ids=["401", "403"])
def test_get_keeps_its_partial_file_if_the_token_is_refused(shared_cluster, directory, tmp_path, is_token_valid):
    content, local_path = os.urandom(2000), tmp_path / "events"
    shared_cluster.write_file(f"{directory}/events", content)
    partial_path = interrupt_download(shared_cluster, f"{directory}/events", local_path)
    token = shared_cluster.create_token("alice", "storage.read:/other") if is_token_valid else "invalid"
    hook = call_once_at("GET", "/events",
                        lambda request: request.headers.replace_header("Authorization", f"Bearer {token}"))
    with run_relay(shared_cluster, hook) as run_relayed:
        assert run_relayed("get", f"{directory}/events", local_path).returncode == 1
    assert partial_path.read_bytes() == content[:1000]
    shared_cluster.run_fta("get", f"{directory}/events", local_path)
    assert list(tmp_path.iterdir()) == [local_path] and local_path.read_bytes() == content


def test_get_fails_if_its_partial_file_is_replaced(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/events", bytes(2000))
    local_path = tmp_path / "output/events"
    partial_path = interrupt_download(shared_cluster, f"{directory}/events", local_path)
    (tmp_path / "other").write_bytes(b"other")
    hook = call_once_at("GET", "/events", lambda _: (tmp_path / "other").rename(partial_path))
    with run_relay(shared_cluster, hook) as run_relayed:
        result = run_relayed("get", f"{directory}/events", local_path)
    assert result.returncode == 1 and "replaced or removed" in result.stderr and not local_path.exists()
