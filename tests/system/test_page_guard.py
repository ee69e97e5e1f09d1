"""A page that is damaged under a running member gives an error, never an answer, and reaches no other copy."""

import concurrent.futures
import contextlib
import os
import pathlib
import resource
import signal
import subprocess

import psycopg2
import pytest

import harness
from catalog_harness import MEMBERS, Catalog, start_catalog
from harness import wait_until
from page_damage import PAGE_BYTES, Page, advance_xact_pages, evict_shared_buffers

POSTGRESQL_BIN_DIRECTORY = pathlib.Path("/usr/lib/postgresql/15/bin")
XACT_BUFFER_COUNT = 4

pytestmark = pytest.mark.settings(catalog_shared_buffers_bytes="16MiB")


@pytest.fixture
def archive(cluster):
    archive = Catalog(cluster.directory)
    archive.wait_until_redundant()
    return archive


@pytest.fixture
def sole_member(make_cluster):
    """A catalog of one member, whose table `probe` has several pages that are only on disk."""
    catalog = start_catalog(make_cluster().directory, catalog_members=1)
    catalog.query_catalog("ALTER TABLE public.probe SET (autovacuum_enabled = off)")
    catalog.query_catalog("INSERT INTO public.probe SELECT generate_series(-2000, -1)")
    catalog.query_as_superuser("CHECKPOINT")
    evict_shared_buffers(catalog.get_member(), catalog.get_member())
    return catalog


def read_first_page(archive, table):
    member = archive.get_member()
    member.query("CHECKPOINT")
    page = Page(member.find_relation_path(table), 0)
    return page, page.read()


@contextlib.contextmanager
def replace_page(archive, page, content):
    """Damages the primary's `page`. Afterwards requires that the member is cloned."""
    name = archive.wait_for_leader("catalog")
    member = archive.get_member(name)

    def is_judged_damaged():
        return "catalog is damaged" in archive.read_log(name)

    def write_damage():
        """Returns False if the server has overwritten it from its buffers."""
        with contextlib.suppress(psycopg2.Error, FileNotFoundError):  # The member steps down and is cloned.
            member.query("CHECKPOINT")
            page.write(content)
            evict_shared_buffers(member, member)
            return page.read() == content

    wait_until(lambda: is_judged_damaged() or write_damage(), description="a page that stays damaged")
    yield
    # A page in constant use can have stayed in the buffers.
    wait_until(lambda: is_judged_damaged() or write_damage() and is_judged_damaged(), description="the verdict")
    check_only_member_is_cloned(archive, name)


def check_only_member_is_cloned(archive, name):
    wait_until(lambda: "catalog is damaged" in archive.read_log(name), description="the verdict")
    wait_until(lambda: "cloning" in archive.read_log(name).partition("catalog is damaged")[2], description="the clone")
    archive.wait_until_redundant()
    assert [member for member in MEMBERS if "catalog is damaged" in archive.read_log(member)] == [name]


def test_stale_page_of_names_hides_no_file_and_restores_none(archive):
    archive.write_file("/run/deleted", b"deleted")
    page, stale_content = read_first_page(archive, "entries")
    archive.write_file("/run/kept", b"kept")
    assert archive.delete("/run/deleted").status_code == 204
    with replace_page(archive, page, stale_content):
        assert archive.get("/run/kept").status_code in (200, 503)
        assert archive.get("/run/deleted").status_code in (404, 503)
        assert archive.put("/run/next", b"next").status_code in (201, 503, 504)
    assert archive.read_file("/run/kept") == b"kept"
    archive.check_audit()


def test_repeated_put_restores_no_deleted_file_after_its_outcome_is_zeroed(archive):
    headers = {"Idempotency-Key": "first"}
    archive.write_file("/file", b"content", headers=headers)
    page, = archive.get_member().list_table_pages("request_outcomes", "is_client_key")
    with concurrent.futures.ThreadPoolExecutor(8) as executor:  # Later outcomes go to other pages.
        list(executor.map(lambda index: archive.write_file(f"/other/{index}", b"content"), range(150)))
    assert archive.delete("/file").status_code == 204
    wait_until(lambda: archive.run_fta_json("status")["reclaim"]["pending_purges"] == 0, description="the purge")
    with replace_page(archive, page, bytes(PAGE_BYTES)):
        repeat = archive.put("/file", b"content", headers=headers, endpoint=1)
        assert repeat.status_code in (201, 504)
        assert archive.get("/file").status_code in (404, 503)
    archive.write_file("/file", b"content", headers=headers)
    assert archive.get("/file").status_code == 404


def test_stale_page_of_tapes_enables_no_tape(archive):
    def is_disabled():
        with contextlib.suppress(psycopg2.OperationalError):
            assert archive.query_catalog("SELECT is_disabled FROM tapes WHERE name = %s", tape_name) == [(True,)]
            return True

    (tape_name,), = archive.query_catalog("SELECT name FROM tapes ORDER BY ctid LIMIT 1")
    page, stale_content = read_first_page(archive, "tapes")
    archive.run_fta("tape", "disable", tape_name)
    with replace_page(archive, page, stale_content):
        wait_until(is_disabled)
    wait_until(is_disabled)


def test_zeroed_page_of_pg_xact_hides_no_row(archive):
    name, member = archive.wait_for_leader("catalog"), archive.get_member()
    member.query("CREATE TABLE public.unread (id int) WITH (autovacuum_enabled = off)")
    advance_xact_pages(member, member, 1)
    (transaction_id,), = member.query("INSERT INTO public.unread VALUES (1) RETURNING xmin::text::bigint")
    advance_xact_pages(member, member, XACT_BUFFER_COUNT + 2)
    member.query("CHECKPOINT")
    member.locate_commit_bit(transaction_id).page.fill_with_zeros()
    with contextlib.suppress(psycopg2.OperationalError):
        assert member.query("TABLE public.unread") == [(1,)]
    check_only_member_is_cloned(archive, name)
    assert [archive.get_member(name).query("TABLE public.unread") for name in MEMBERS] == 3 * [[(1,)]]


def test_pages_stay_guarded_after_a_restart_of_postgresql(sole_member):
    member = sole_member.get_member()
    page = Page(member.find_relation_path("public.probe"), 1)
    timeline = sole_member.get_timeline()
    page.fill_with_zeros()
    os.kill(int((member.postgresql_directory / "postmaster.pid").read_text().split()[0]), signal.SIGKILL)

    def has_restarted():
        with contextlib.suppress(psycopg2.OperationalError):
            return sole_member.get_timeline() > timeline

    wait_until(has_restarted)
    with pytest.raises(psycopg2.errors.IoError):
        member.query("TABLE public.probe")


def test_standby_that_cannot_start_with_its_damage_is_cloned_without_a_stall(catalog):
    name = catalog.get_roles()[2]
    member = catalog.get_member(name)
    catalog.write_checkpoints(name)
    postmaster_pid = int((member.postgresql_directory / "postmaster.pid").read_text().split()[0])
    Page(member.find_relation_path("public.probe"), 0).truncate_file()
    with contextlib.suppress(ProcessLookupError):
        os.kill(postmaster_pid, signal.SIGKILL)
    check_only_member_is_cloned(catalog, name)
    assert "discarding the damaged data" in catalog.read_log(name)
    catalog.check_recovery()


def take_base_backup(member):
    return subprocess.run(
        [POSTGRESQL_BIN_DIRECTORY / "pg_basebackup", "--target=blackhole", "--wal-method=none", "--checkpoint=fast",
         f"--host={member.host}", f"--port={member.port}", "--username=postgres"],
        env={"PGPASSWORD": member.password}, capture_output=True, text=True)


def read_like_rewind(member, directory):
    member.query("SELECT sum(length(pg_read_binary_file(path, 0, (pg_stat_file(path, true)).size, true))) "
                 "FROM CAST(%s AS text) directory, pg_ls_dir(directory) name, concat(directory, '/', name) path",
                 str(directory.relative_to(member.postgresql_directory)))


@pytest.mark.parametrize("damage", [Page.fill_with_zeros, Page.truncate_file, lambda page: page.path.unlink()],
                         ids=["zeroed", "truncated", "missing"])
def test_backup_and_rewind_copy_no_damage(sole_member, damage):
    member = sole_member.get_member()
    page = Page(member.find_relation_path("public.probe"), 5)
    damage(page)
    assert "Input/output error" in take_base_backup(member).stderr
    with pytest.raises(psycopg2.errors.IoError):
        read_like_rewind(member, page.path.parent)
    wait_until(lambda: "is damaged" in sole_member.get_node("catalog-0", True)["detail"], description="the verdict")


def test_concurrent_changes_fail_no_backup_or_rewind(sole_member):
    member = sole_member.get_member()
    directory = member.find_relation_path("public.probe").parent

    def change_files():
        for sql in 15 * ["CREATE TABLE public.changing AS SELECT generate_series(1, 50000) id", "CHECKPOINT",
                         "DELETE FROM public.changing WHERE id > 100", "CHECKPOINT", "VACUUM public.changing",
                         "DROP TABLE public.changing"]:
            member.query(sql)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        changes = executor.submit(change_files)
        while not changes.done():
            assert (result := take_base_backup(member)).returncode == 0, result.stderr
            read_like_rewind(member, directory)
        changes.result()
    assert "is damaged" not in sole_member.read_log("catalog-0")


def install_wrapper(bin_directory, command):
    """`command` is shell code, in which $server is the real program."""
    bin_directory.chmod(0o755)
    for program in set(POSTGRESQL_BIN_DIRECTORY.iterdir()) - {POSTGRESQL_BIN_DIRECTORY / "postgres"}:
        (bin_directory / program.name).symlink_to(program)
    (bin_directory / "postgres").write_text(f"#!/bin/sh\nserver={POSTGRESQL_BIN_DIRECTORY}/postgres\n{command}\n")
    (bin_directory / "postgres").chmod(0o755)
    return bin_directory


def test_wrapper_that_replaces_the_environment_keeps_its_library_and_the_guard(make_cluster):
    bin_directory = install_wrapper(make_cluster().directory, 'exec env -i LD_PRELOAD=libanl.so.1 "$server" "$@"')
    member = start_catalog(make_cluster().directory, catalog_members=1,
                           postgresql_bin_directory=bin_directory).get_member()
    assert "libanl.so" in member.query("SELECT pg_read_file('/proc/self/maps')")[0][0]
    member.query("CHECKPOINT")
    Page(member.find_relation_path("public.probe"), 0).truncate_file()
    with pytest.raises(psycopg2.errors.IoError):
        member.query("TABLE public.probe")


def test_postgresql_does_not_run_if_the_guard_cannot_load(make_cluster):
    bin_directory = install_wrapper(make_cluster().directory,
                                    'paths=${3#*=}; [ "$1" = -D ] && : > "${paths%%,*}"; exec "$server" "$@"')
    settings = {**harness.DEFAULT_SETTINGS, "catalog_members": 1, "postgresql_bin_directory": bin_directory,
                "start_timeout_s": 5}
    cluster = make_cluster()
    assert cluster.run_fta("cluster", "up", "--catalog-only", *harness.format_assignments(settings),
                           check=False).returncode != 0
    cluster.run_fta("cluster", "start", "catalog-0", check=False)  # The timeout can have preceded PostgreSQL's start.
    wait_until(lambda: "could not load library" in cluster.read_log("catalog-0"), description="the failed start")
    assert "ready to accept" not in cluster.read_log("catalog-0")


def test_member_names_a_file_size_limit_that_prevents_the_guard(make_cluster):
    catalog = start_catalog(make_cluster().directory, catalog_members=1)
    catalog.kill("catalog-0")
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (16 << 30, limits[1]))
    try:
        catalog.run_fta("cluster", "start", "catalog-0", check=False)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    wait_until(lambda: "`ulimit -f unlimited`" in catalog.read_log("catalog-0"), description="the message")
