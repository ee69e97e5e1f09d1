"""Runs ftad and PostgreSQL under libfaketime, with the offset in the file `clock-offset` of their host.

Each starts through a wrapper. PostgreSQL inherits no environment. A launcher with the library preloaded
would remove, when it exits, the shared memory that a starting ftad is about to open.
"""

import pathlib
import shutil

FAKETIME_LIBRARIES = sorted(pathlib.Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
POSTGRESQL_BIN_DIRECTORY = pathlib.Path("/usr/lib/postgresql/15/bin")


def install_fake_clocks(directory: pathlib.Path, fta_bin_directory: pathlib.Path) -> str:
    """Creates `directory` with the wrappers and an `fta` that uses them. Returns the cluster settings, in TOML."""
    directory.mkdir()
    (directory / "pids").touch()
    (directory / "pids").chmod(0o666)
    # libfaketime 0.9.10 shifts absolute timers of CLOCK_MONOTONIC too, which stops every timer of Boost.Asio. It has
    # no option against that, so the processes load a copy that does not export the function.
    (library := directory / "libfaketime.so").write_bytes(
        FAKETIME_LIBRARIES[0].read_bytes().replace(b"timerfd_settime", b"timerfd_unused_"))
    # Both start the server that is beside their resolved path.
    for program in (fta_bin_directory / "fta", POSTGRESQL_BIN_DIRECTORY / "pg_ctl"):
        shutil.copy(program, directory)
    for program, host_directory in [(fta_bin_directory / "ftad", "${2%/*}"),
                                    (POSTGRESQL_BIN_DIRECTORY / "postgres", "${2%/*/postgresql}")]:
        (directory / program.name).write_text(
            f'#!/bin/sh\necho $$ >> "{directory}/pids"\nexec env LD_PRELOAD="$LD_PRELOAD {library}" '
            f'FAKETIME_TIMESTAMP_FILE="{host_directory}/clock-offset" FAKETIME_CACHE_DURATION=1 NO_FAKE_STAT=1 '
            f'FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 "{program}" "$@"\n')
        (directory / program.name).chmod(0o755)
    for program in POSTGRESQL_BIN_DIRECTORY.iterdir():
        if not (directory / program.name).exists():
            (directory / program.name).symlink_to(program)
    return f'postgresql_bin_directory = "{directory}"\n'


def remove_shared_memory(directory: pathlib.Path) -> None:
    """Removes what libfaketime left behind in the killed processes that the wrappers in `directory` started."""
    for pid in (directory / "pids").read_text().split():
        if not pathlib.Path("/proc", pid).exists():
            for name in (f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"):
                pathlib.Path("/dev/shm", name).unlink(missing_ok=True)
