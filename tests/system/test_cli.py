"""The commands that any user can run."""

import json
import os
import pty
import subprocess
import zlib

import pytest

from harness import BIN_DIRECTORY, run_fta, wait_until

pytestmark = pytest.mark.settings(catalog_members=1)

TREE = {"a.dat": 1, "empty": 0, "run 1/100% + é#?.dat": 3000, "run 1/%41": 10, "run 1/deep/'\"<b>": 700_000,
        "large.dat": 20_000_000}


def write_tree(directory, sizes):
    for name, size in sizes.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(os.urandom(size))
    return directory


def read_tree(directory):
    return {str(path.relative_to(directory)): path.is_file() and zlib.crc32(path.read_bytes())
            for path in directory.rglob("*")}


def list_names(cluster, path):
    return [entry["name"] for entry in cluster.run_fta_json("ls", path)]


def run_as_user(cluster, token, *arguments, **options):
    environment = {"FTA_ENDPOINT": ",".join(cluster.endpoints), "BEARER_TOKEN": token}
    return run_fta(*arguments, env=os.environ | environment, **options)


def run_on_terminal(cluster, *arguments, answer=b""):
    """Returns the exit status, and what the command wrote to the terminal."""
    controller, terminal = pty.openpty()
    os.write(controller, answer)
    process = subprocess.Popen([BIN_DIRECTORY / "fta", "--dir", cluster.directory, *arguments],
                               stdin=terminal, stdout=terminal, stderr=terminal)
    os.close(terminal)
    output = b""
    with open(controller, "rb", buffering=0) as screen, pytest.raises(OSError):  # EIO after the command's exit.
        while True:
            output += screen.read(4096)
    return process.wait(), output.decode()


@pytest.mark.parametrize("arguments", [
    [], ["unknown"], ["put", "only-local"], ["rm"], ["stage"], ["drive", "down"], ["ls", "relative"], ["ls", "/a/../b"],
    ["ls", "--timeout", "soon"], ["token", "create", "--subject", "a", "--scope", "storage.raed:/"]])
def test_wrong_usage_exits_2(arguments, tmp_path):
    result = run_fta("--dir", tmp_path, *arguments, check=False)
    assert result.returncode == 2 and result.stderr


def test_missing_cluster_is_named(tmp_path):
    result = run_fta("ls", env={}, check=False)
    assert result.returncode == 2 and "FTA_ENDPOINT" in result.stderr
    result = run_fta("ls", "--dir", tmp_path, check=False)
    assert result.returncode == 1 and "cluster.json" in result.stderr


def test_directory_option_precedes_or_follows_the_command(shared_cluster):
    for command in (["status"], ["cluster", "status"], ["drive", "ls"]):
        assert json.loads(run_fta("--dir", shared_cluster.directory, "--json", *command).stdout)
        assert shared_cluster.run_fta_json(*command)


def test_user_stores_and_recalls_a_tree(shared_cluster, tmp_path):
    cluster = shared_cluster
    token = cluster.create_token("ada", "storage.create:/ada", "storage.read:/ada", "storage.stage:/ada")
    source = write_tree(tmp_path / "source", TREE)
    (source / "no files" / "here").mkdir(parents=True)
    assert run_as_user(cluster, token, "put", "-r", "--wait-archived", source, "/ada/tree").stderr == ""

    entry = json.loads(run_as_user(cluster, token, "stat", "--json", "/ada/tree/large.dat").stdout)
    assert entry["adler32"] == f"{zlib.adler32((source / 'large.dat').read_bytes()):08x}"
    assert entry["locality"] == "DISK_AND_TAPE" and len({copy["library"] for copy in entry["tape_copies"]}) == 2
    assert "20.0 MB" in run_as_user(cluster, token, "ls", "-l", "/ada/tree").stdout
    usage = json.loads(run_as_user(cluster, token, "du", "--json", "/ada/tree").stdout)
    assert [(row["path"], row["file_count"], row["size"]) for row in usage] == [
        ("/ada/tree", 6, sum(TREE.values())), ("/ada/tree/no files", 0, 0), ("/ada/tree/run 1", 3, 703_010)]

    run_as_user(cluster, token, "release", "/ada/tree")
    cluster.wait_for_locality([f"/ada/tree/{name}" for name, size in TREE.items() if size], ["TAPE"])
    run_as_user(cluster, token, "get", "-r", "/ada/tree", tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == read_tree(source)
    assert cluster.run_fta_json("queue", "requests", "--user", "ada") == []


def test_scopes_limit_every_listing(shared_cluster):
    shared_cluster.write_file("/private/file", b"x")
    token = shared_cluster.create_token("eve", "storage.read:/priv")
    for arguments in (["ls", "/private"], ["stat", "/private/file"], ["du"], ["rm", "-rn", "/private"], ["status"]):
        result = run_as_user(shared_cluster, token, *arguments, check=False)
        assert (result.returncode, result.stdout) == (1, ""), arguments
    file_id = shared_cluster.run_fta_json("stat", "/private/file")["file_id"]
    for target in ("stat", "list", "usage"):
        def post(**body):
            return shared_cluster.request("POST", f"/api/files/{target}", token=token, json=body).status_code
        assert (post(path="/private"), post(path="/priv"), post(path="/priv/\0")) == (403, 404, 400)
        assert post(path="/priv", file_id=file_id) == (404 if target == "stat" else 400)  # Only stat has that member.


def test_put_replaces_only_with_force(shared_cluster, tmp_path):
    cluster = shared_cluster
    source = write_tree(tmp_path, {"same": 10, "changed": 10})
    cluster.run_fta("put", "-r", source, "/rerun")
    first_content = (source / "changed").read_bytes()
    write_tree(tmp_path, {"changed": 10, "new": 10})

    result = cluster.run_fta("put", "-r", source, "/rerun", "--json", check=False)
    assert result.returncode == 1 and "/rerun/changed already exists" in result.stderr and "--force" in result.stderr
    assert json.loads(result.stdout) == {"file_count": 1, "size": 10, "skipped_count": 1}
    assert cluster.run_fta_json("put", source / "same", "/rerun/same")["skipped_count"] == 1
    assert cluster.run_fta("put", source / "changed", "/rerun/changed", check=False).returncode == 1
    assert cluster.read_file("/rerun/changed") == first_content
    assert cluster.run_fta_json("put", "-r", "--force", source, "/rerun")["skipped_count"] == 2
    assert cluster.read_file("/rerun/changed") == (source / "changed").read_bytes()


def test_edit_with_the_same_adler32_is_not_skipped(shared_cluster, tmp_path):
    cluster, source, copy = shared_cluster, write_tree(tmp_path / "source", {"run": 0}), tmp_path / "copy"
    assert zlib.adler32(b"run=131") == zlib.adler32(b"run=212")
    (source / "run").write_bytes(b"run=131")
    cluster.run_fta("put", "-r", source, "/collision")
    cluster.run_fta("get", "-r", "/collision", copy)
    assert cluster.run_fta_json("get", "-r", "/collision", copy)["skipped_count"] == 1
    assert cluster.run_fta_json("put", "-r", copy, "/collision")["skipped_count"] == 1

    (source / "run").write_bytes(b"run=212")
    os.utime(source / "run", (1, 1))
    assert "--force" in cluster.run_fta("put", "-r", source, "/collision", check=False).stderr
    cluster.run_fta("put", "-r", "--force", source, "/collision")
    assert cluster.read_file("/collision/run") == b"run=212"
    assert cluster.run_fta_json("put", "-r", source, "/collision")["skipped_count"] == 1
    cluster.run_fta("get", "-r", "/collision", copy)
    assert (copy / "run").read_bytes() == b"run=212"

    download_time_ns = (copy / "run").stat().st_mtime_ns
    (copy / "run").write_bytes(b"run=131")
    os.utime(copy / "run", ns=(download_time_ns, download_time_ns))
    cluster.run_fta("get", "-r", "/collision", copy)
    assert (copy / "run").read_bytes() == b"run=212"


@pytest.mark.parametrize("arguments", [("rm", "--dir", "", "/kept"), ("release", "--request", "", "/kept"),
                                       ("stage", "--request", "")])
def test_empty_option_value_is_a_usage_error(shared_cluster, arguments):
    result = run_as_user(shared_cluster, shared_cluster.admin_token, *arguments, check=False)
    assert result.returncode == 2 and "the value is empty" in result.stderr


def test_get_never_replaces_a_special_file(shared_cluster, tmp_path):
    shared_cluster.write_file("/special/file", b"x")
    os.mkfifo(tmp_path / "pipe")
    assert shared_cluster.run_fta("get", "/special/file", tmp_path / "pipe", check=False).returncode == 1
    assert (tmp_path / "pipe").is_fifo()


@pytest.mark.parametrize("is_prefix_intact", [True, False])
def test_interrupted_get_resumes(shared_cluster, tmp_path, is_prefix_intact):
    content = os.urandom(5_000_000)
    shared_cluster.write_file("/resumed", content)
    # The file size limit ends the process with SIGXFSZ in the middle of the download.
    interrupted = subprocess.run(["prlimit", "--fsize=2000000", "--core=0", BIN_DIRECTORY / "fta", "get", "/resumed",
                                  tmp_path / "copy", "--dir", shared_cluster.directory])
    (partial_path,) = tmp_path.iterdir()
    assert interrupted.returncode < 0 and partial_path.name != "copy" and partial_path.stat().st_size == 2_000_000
    if not is_prefix_intact:
        partial_path.write_bytes(bytes(2_000_000))
    shared_cluster.run_fta("get", "/resumed", tmp_path / "copy")
    assert read_tree(tmp_path) == {"copy": zlib.crc32(content)}


def test_move(shared_cluster):
    for name in ("a", "b", "directory/c"):
        shared_cluster.write_file(f"/move/{name}", name.encode())
    assert "--force" in shared_cluster.run_fta("mv", "/move/a", "/move/b", check=False).stderr
    shared_cluster.run_fta("mv", "--force", "/move/a", "/move/b")
    shared_cluster.run_fta("mv", "/move/b", "/move/directory")
    shared_cluster.run_fta("mv", "/move/directory", "/move/50% ?")
    assert list_names(shared_cluster, "/move/50% ?") == ["b", "c"]
    assert shared_cluster.read_file("/move/50% ?/b") == b"a"


def test_recursive_remove_is_guarded(shared_cluster):
    cluster = shared_cluster
    for name in ("a", "sub/b", "sub/c"):
        cluster.write_file(f"/guarded/{name}", bytes(500))
    assert "-r deletes it" in cluster.run_fta("rm", "/guarded", check=False).stderr
    assert cluster.run_fta_json("rm", "-r", "--dry-run", "/guarded", "/guarded/sub") == {"file_count": 3, "size": 1500}
    status, output = run_on_terminal(cluster, "rm", "-r", "/guarded", answer=b"\n")
    assert status == 1 and "Delete 3 files (1.50 kB) in /guarded?" in output
    assert list_names(cluster, "/guarded") == ["a", "sub"]
    assert run_on_terminal(cluster, "rm", "-r", "/guarded/sub", answer=b"y\n")[0] == 0
    assert list_names(cluster, "/guarded") == ["a"]
    cluster.run_fta("rm", "-r", "/guarded", stdin=subprocess.DEVNULL)
    assert cluster.run_fta("ls", "/guarded", check=False).returncode == 1


def test_remove_from_a_list(shared_cluster, tmp_path):
    for name in ("a b", "%41", "A", "kept"):
        shared_cluster.write_file(f"/listed/{name}", b"x")
    (tmp_path / "malformed").write_text("/listed/kept\nlisted/A\n")
    result = shared_cluster.run_fta("rm", "--from-file", tmp_path / "malformed", check=False)
    assert result.returncode == 1 and 'line 2: path "listed/A" does not start with /' in result.stderr
    (tmp_path / "list").write_bytes(b"\xef\xbb\xbf/listed/a b\r\n\r\n/listed/%41\r\n")
    assert shared_cluster.run_fta_json("rm", "--from-file", tmp_path / "list")["deleted_count"] == 2
    assert list_names(shared_cluster, "/listed") == ["A", "kept"]
    result = shared_cluster.run_fta("rm", "--from-file", "-", input="/listed/%41\n/listed/A", check=False)
    assert result.returncode == 1 and '"/listed/%41" does not exist' in result.stderr
    assert list_names(shared_cluster, "/listed") == ["kept"]


def test_stage_of_a_directory_is_one_request(shared_cluster):
    cluster = shared_cluster
    paths = [f"/staged/{index % 2}/{index}" for index in range(6)]
    for path in paths:
        cluster.write_file(path, b"content")
    cluster.write_file("/staged/empty", b"")
    cluster.evict(paths)
    (request_id,) = cluster.run_fta_json("stage", "--no-wait", "--lifetime", "2h", "/staged")["request_ids"]
    status, output = run_on_terminal(cluster, "stage", "--request", request_id)
    assert status == 0 and "/6 files" in output and "6 files online" in output
    assert {entry["path"] for entry in cluster.get_stage_status(request_id)["files"]} == set(paths)
    assert {entry["locality"] for entry in cluster.get_archive_info(paths)} == {"DISK_AND_TAPE"}
    cluster.run_fta("release", "--request", request_id)
    assert cluster.run_fta_json("status")["buffer"]["pinned_files"] == 0
    result = cluster.run_fta("stage", "--from-file", "-", input="/staged/missing\n/staged/empty\n", check=False)
    assert result.returncode == 1 and "/staged/missing" in result.stderr and "1 of 2 files failed" in result.stderr


def test_listing_spans_pages(shared_cluster, tmp_path):
    names = sorted(f"f{index}" for index in range(4100))
    shared_cluster.run_fta("put", "-r", write_tree(tmp_path, dict.fromkeys(names, 0)), "/pages")
    assert list_names(shared_cluster, "/pages") == names
    page = shared_cluster.request("POST", "/api/files/usage", json={"path": "/pages", "limit": 7}).json()
    assert (page["file_count"], page["next_after_name"]) == (7, names[6])


@pytest.mark.settings(buffer_capacity_bytes="20MB")
def test_tree_larger_than_the_buffer(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {f"f{index}": 2_000_000 for index in range(40)})
    cluster.run_fta("drive", "down", "--all")
    result = cluster.run_fta("put", "-r", "--timeout", "1s", source, "/tree", check=False)
    assert result.returncode == 75 and "buffer is full" in result.stderr
    stored_count = len(list_names(cluster, "/tree"))
    assert 0 < stored_count < 40

    cluster.run_fta("drive", "up", "--all")
    assert cluster.run_fta_json("put", "-r", "--wait-archived", source, "/tree")["skipped_count"] == stored_count
    cluster.evict([f"/tree/f{index}" for index in range(40)])
    cluster.run_fta("drive", "down", "--all")
    assert cluster.run_fta("get", "--timeout", "1s", "/tree/f0", tmp_path, check=False).returncode == 75
    assert cluster.run_fta_json("status")["queues"]["recall_jobs"] == 0
    cluster.run_fta("drive", "up", "--all")
    cluster.run_fta("get", "-r", "/tree", tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == read_tree(source)


def test_commands_survive_a_dead_node(cluster, tmp_path):
    source = write_tree(tmp_path / "source", {f"f{index}": 100_000 for index in range(300)})
    upload = subprocess.Popen([BIN_DIRECTORY / "fta", "put", "-r", "-j2", source, "/tree", "--dir", cluster.directory])
    wait_until(lambda: cluster.get("/tree/f0").ok, interval_s=0.01)
    cluster.kill("buffer-0")
    assert upload.wait(120) == 0
    cluster.run_fta("get", "-r", "/tree", tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == read_tree(source)
    cluster.kill("buffer-1", "buffer-2")
    assert cluster.run_fta("ls", "--timeout", "0.2", check=False).returncode == 75


def test_empty_list_is_reported(shared_cluster):
    for command in ("rm", "stage"):
        assert "contains no path" in shared_cluster.run_fta(command, "--from-file", "-", input="# Comment\n").stderr


def test_stage_shows_progress_on_a_terminal(shared_cluster):
    shared_cluster.write_file("/progress", b"content")
    shared_cluster.evict(["/progress"])
    controller, terminal = pty.openpty()
    with open(controller, "rb", buffering=0) as output, open(terminal, "wb"):
        with shared_cluster.arm_fault_point("recall.before_read", "pause"):
            process = subprocess.Popen([BIN_DIRECTORY / "fta", "stage", "--dir", shared_cluster.directory, "/progress"],
                                       stderr=terminal)
            line = output.read(1000)
        assert process.wait(60) == 0
    assert line.startswith(b"\r") and b"0%" in line
