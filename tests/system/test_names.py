"""A path names its own file after damage to the catalog and after moves, and `fta rm` reports what it does."""

import concurrent.futures
import os
import struct

import pytest

from harness import check_problem, run_fta, wait_until
from page_damage import LINE_POINTER_BYTES, PAGE_HEADER, load_member, write_checkpoint

pytestmark = pytest.mark.settings(catalog_members=1)


def write_files(cluster, directory, file_count):
    """The content of each file is its path."""
    paths = [f"{directory}/{index:03}" for index in range(file_count)]
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda path: cluster.write_file(path, path.encode()), paths))
    return paths


def move_entry(cluster, source, destination):
    return cluster.request("MOVE", source, headers={"Destination": destination})


def find_second_page(cluster):
    """Returns the member, the second page of `entries`, which holds only files, and their names."""
    member = load_member(cluster.directory, cluster.get_node_names("catalog")[0])
    condition = "ctid BETWEEN '(1,0)' AND '(2,0)'"
    page, = member.list_table_pages("entries", condition)
    names = [name for name, in member.query(f"SELECT name FROM entries WHERE {condition}")]
    write_checkpoint(member, member)
    return member, page, names


def read_last_transaction_id(page):
    """Returns xmin of the page's last row. A query would set its hint bits."""
    content = page.read()
    lower, _, _ = PAGE_HEADER.unpack_from(content)
    line_pointer, = struct.unpack_from("<H", content, lower - LINE_POINTER_BYTES)
    return struct.unpack_from("<I", content, line_pointer & 0x7fff)[0]


def has_name_alarm(cluster):
    return "fta repair-names" in str(cluster.run_fta_json("status")["alarms"])


def test_zeroed_page_of_entries_serves_no_other_file(cluster):
    paths = write_files(cluster, "/old", 300)
    member, page, lost_names = find_second_page(cluster)
    cluster.down()
    page.fill_with_zeros()
    cluster.up_despite_damage("is damaged")
    member.query("VACUUM (DISABLE_PAGE_SKIPPING) entries")
    paths += write_files(cluster, "/new", 300)
    contents = {path: response.text for path in paths if (response := cluster.get(path)).ok}
    assert [path for path, content in contents.items() if content != path] == []
    assert set(paths) - set(contents) == {f"/old/{name}" for name in lost_names}
    assert "disputed_name" in cluster.run_fta("audit", check=False).stdout
    assert has_name_alarm(cluster)
    assert {row["path"] for row in cluster.run_fta_json("repair-names")} == set(paths) - set(contents)
    assert all(cluster.read_file(path) == path.encode() for path in paths)
    cluster.check_audit()


def test_stale_page_of_entries_erases_no_moved_file(cluster):
    write_files(cluster, "/incoming", 300)
    member, page, names = find_second_page(cluster)
    content = page.read()
    for name in names[:10]:
        assert move_entry(cluster, f"/incoming/{name}", f"/kept/{name}").status_code == 201
    cluster.down()
    page.write(content)
    cluster.up_despite_damage("is damaged")
    assert member.query("SELECT count(*) FROM entries WHERE name = %s", names[0]) == [(2,)]
    cluster.run_fta("rm", "-r", "/incoming")
    wait_until(lambda: cluster.run_fta_json("status")["reclaim"]["pending_purges"] == 0)
    for name in names[:10]:
        assert cluster.read_file(f"/kept/{name}") == f"/incoming/{name}".encode()
    assert has_name_alarm(cluster)
    assert f"/kept/{names[0]}" in cluster.run_fta("repair-names").stdout
    assert not has_name_alarm(cluster)
    cluster.check_audit()


def test_cleared_commit_bit_of_a_move_erases_no_file(cluster):
    cluster.write_file("/incoming/file", b"")  # No job reads the name of an empty file.
    member = load_member(cluster.directory, cluster.get_node_names("catalog")[0])
    page, = member.list_table_pages("entries")
    assert move_entry(cluster, "/incoming/file", "/kept").status_code == 201
    wait_until(lambda: not member.query("SELECT 1 FROM entry_links WHERE needs_rewrite"))
    cluster.down()
    member.locate_commit_bit(read_last_transaction_id(page)).clear()
    cluster.up_despite_damage("lacks the commit")
    cluster.run_fta("rm", "-r", "/incoming")
    wait_until(lambda: cluster.run_fta_json("status")["reclaim"]["pending_purges"] == 0)
    assert cluster.read_file("/kept") == b""
    cluster.check_audit()


def test_file_stays_readable_after_nested_moves(shared_cluster, directory):
    levels = "/d" * 40
    shared_cluster.write_file(f"{directory}/a/file", b"content")
    assert move_entry(shared_cluster, f"{directory}/a", f"{directory}/b{levels}").status_code == 201
    check_problem(move_entry(shared_cluster, f"{directory}/b", f"{directory}/c{levels}"), 400, "limits are 64")
    assert shared_cluster.read_file(f"{directory}/b{levels}/file") == b"content"


@pytest.mark.parametrize("padding", [" ", "   ", "\N{NO-BREAK SPACE}", ",,", "; "])
@pytest.mark.parametrize("command", ["rm --ignore-missing", "rm -n --ignore-missing", "stage --no-wait", "release"])
def test_padded_list_line_is_an_error(shared_cluster, directory, command, padding):
    shared_cluster.write_file(f"{directory}/a", b"content")
    result = shared_cluster.run_fta(*command.split(), "--from-file", "-", input=f"{directory}/a{padding}\n",
                                    check=False)
    assert result.returncode == 1 and f'remove the trailing "{padding}"' in result.stderr
    assert shared_cluster.read_file(f"{directory}/a") == b"content"


def test_listed_name_can_end_in_a_space(shared_cluster, directory):
    for name in ("a", "a "):
        shared_cluster.write_file(f"{directory}/{name}", b"content")
    for flags in (["-n"], []):
        result = shared_cluster.run_fta("rm", *flags, "--ignore-missing", "--from-file", "-",
                                        input=f"{directory}/a \n{directory}/absent \n")
        assert "ignored 1 missing path" in result.stderr
    assert [entry["name"] for entry in shared_cluster.run_fta_json("ls", directory)] == ["a"]


def test_ignore_missing_reports_a_directory_that_stays(shared_cluster, directory):
    shared_cluster.write_file(f"{directory}/100%/a", b"content")
    result = shared_cluster.run_fta("rm", "--ignore-missing", f"{directory}/100%", "/absent", check=False)
    assert result.returncode == 1 and "is a directory" in result.stderr
    shared_cluster.run_fta("rm", "-r", "--ignore-missing", f"{directory}/100%", "/absent")
    assert shared_cluster.run_fta_json("ls", directory) == []


@pytest.mark.parametrize("path, scope, cause", [
    ("{}/raw", "modify", "protected"), ("{}", "modify", "protected"), ("{}/raw/run", "modify", "protected"),
    ("{}/raw/run/file", "modify", "protected"), ("/", "modify", "root directory"), ("{}/file", "read", "no scope")])
def test_dry_run_fails_like_the_delete(shared_cluster, directory, path, scope, cause):
    for name in ("raw/run/file", "file"):
        shared_cluster.write_file(f"{directory}/{name}", b"content")
    shared_cluster.run_fta("protect", f"{directory}/raw")
    environment = os.environ | {"FTA_ENDPOINT": shared_cluster.endpoints[0],
                                "BEARER_TOKEN": shared_cluster.create_token("user", f"storage.{scope}:/")}
    for flags in ("-rn", "-r"):
        result = run_fta("rm", flags, path.format(directory), env=environment, check=False)
        assert result.returncode == 1 and cause in result.stderr and result.stdout == "", result
