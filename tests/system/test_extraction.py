"""`tape dump` and `deleted-files` extract every intact file, whatever else is on the tape."""

import shutil

import pytest

from harness import run_fta

pytestmark = pytest.mark.settings(catalog_members=1, tape_copies=1, libraries=1, tape_servers=1, drives=1)


def archive_file(cluster, path, content):
    """Returns the tape file and the position of the only copy."""
    cluster.write_file(path, content)
    cluster.wait_until_archived([path])
    copy, = cluster.run_fta_json("stat", path)["tape_copies"]
    return cluster.library_directories[0] / f"{copy['tape']}.tape", copy["position"]


def flip_bit(tape_path, position):
    with open(tape_path, "r+b") as tape:
        tape.seek(position)
        byte, = tape.read(1)
        tape.seek(position)
        tape.write(bytes([byte ^ 1]))


def list_contents(directory):
    return sorted(path.read_bytes() for path in directory.rglob("*") if path.is_file())


def test_dump_extracts_files_whose_names_collide(shared_cluster, directory, tmp_path):
    archive_file(shared_cluster, f"{directory}-other", b"live")  # An emptied tape would take no further file.
    archive_file(shared_cluster, f"{directory}/run", b"0")
    shared_cluster.run_fta("rm", f"{directory}/run")
    for name, content in [("run/file", b"1"), ("é" * 127, b"2"), ("é" * 127, b"3")]:
        tape_path, _ = archive_file(shared_cluster, f"{directory}/{name}", content)
    for _ in range(2):
        run_fta("tape", "dump", tape_path, directory, "--extract", tmp_path)
        assert list_contents(tmp_path) == [b"0", b"1", b"2", b"3"]


@pytest.mark.parametrize("is_label_damaged", [False, True])
def test_dump_continues_after_damage(shared_cluster, directory, tmp_path, is_label_damaged):
    tape_path, _ = archive_file(shared_cluster, f"{directory}/first", b"first")
    image = tape_path.read_bytes()  # Its headers must not be taken for those of the tape.
    _, position = archive_file(shared_cluster, f"{directory}/image", image)
    archive_file(shared_cluster, f"{directory}/last", b"last")
    flip_bit(shutil.copy(tape_path, tmp_path / "tape"), 20 if is_label_damaged else position + 10)
    result = run_fta("tape", "dump", tmp_path / "tape", directory, "--extract", tmp_path / "output", check=False)
    assert result.returncode != 0 and result.stdout.count("/first") == 1
    assert list_contents(tmp_path / "output") == sorted([b"first", b"last"] + [image] * is_label_damaged)


def test_extraction_of_a_damaged_copy_is_not_retryable(shared_cluster, directory, tmp_path):
    tape_path, position = archive_file(shared_cluster, directory, bytes(2_000_000))
    shared_cluster.run_fta("rm", directory)
    delete, = shared_cluster.run_fta_json("deletes", directory)
    flip_bit(tape_path, position + 1_500_000)
    result = shared_cluster.run_fta("deleted-files", delete["delete_id"], "--extract", tmp_path, check=False)
    assert result.returncode == 1 and "damaged" in result.stderr


def test_deleted_file_is_extracted_behind_a_damaged_label(cluster, tmp_path):
    tape_path, _ = archive_file(cluster, "/file", b"content")
    cluster.run_fta("rm", "/file")
    delete, = cluster.run_fta_json("deletes")
    flip_bit(tape_path, 20)
    cluster.run_fta("deleted-files", delete["delete_id"], "--extract", tmp_path)
    assert list_contents(tmp_path) == [b"content"]


def test_dump_keeps_a_file_that_is_named_like_a_temporary_one(shared_cluster, directory, tmp_path):
    tape_path, position = archive_file(shared_cluster, directory, b"content")
    (tmp_path / f".fta-{position}.partial").write_bytes(b"extracted before")
    run_fta("tape", "dump", tape_path, directory, "--extract", tmp_path)
    assert list_contents(tmp_path) == [b"content", b"extracted before"]
