"""PostgreSQL servers with the catalog's schema and no supervisor, and the verification functions to run on them."""

import contextlib
import json
import os
import pathlib
import shutil
import subprocess
import tempfile

import psycopg2

from harness import BIN_DIRECTORY, wait_until

SOURCE_DIRECTORY = pathlib.Path(__file__).parents[2] / "src" / "catalog"
POSTGRES_BIN = pathlib.Path("/usr/lib/postgresql/15/bin")
SERVER_USER = "postgres" if os.geteuid() == 0 else None
PAGE_BYTES = 8192


class Server:
    """Listens only on a Unix socket in `directory`."""

    def __init__(self, directory, port):
        self.directory = directory
        self.data_directory = directory / str(port)
        self.parameters = {"host": str(directory), "port": str(port), "user": "postgres", "dbname": "postgres"}

    def run_program(self, *arguments, check=True):
        subprocess.run(arguments, user=SERVER_USER, cwd=self.directory, check=check, stdout=subprocess.DEVNULL)

    def start(self, upstream=None, is_standby=False):
        settings = {"port": self.parameters["port"], "unix_socket_directories": self.directory, "listen_addresses": "",
                    "fsync": "off", "autovacuum": "off", "wal_keep_size": "256MB", "primary_conninfo": "",
                    "wal_retrieve_retry_interval": "50ms"}
        if upstream:
            settings["primary_conninfo"] = f"host={self.directory} port={upstream.parameters['port']} user=postgres"
        if upstream or is_standby:
            self.run_program("touch", self.data_directory / "standby.signal")
        (self.data_directory / "postgresql.auto.conf").write_text(
            "".join(f"{name} = '{value}'\n" for name, value in settings.items()))
        self.run_program(POSTGRES_BIN / "pg_ctl", "start", "-D", self.data_directory, "-l",
                         f"{self.data_directory}.log")

    def stop(self, mode="fast"):
        if (self.data_directory / "postmaster.pid").exists():
            self.run_program(POSTGRES_BIN / "pg_ctl", "stop", "-D", self.data_directory, "-m", mode)

    def configure(self, **settings):
        for name, value in settings.items():
            self.query(f"ALTER SYSTEM SET {name} = '{value}'")
        self.query("SELECT pg_reload_conf()")

    @contextlib.contextmanager
    def open_cursor(self):
        with contextlib.closing(psycopg2.connect(**self.parameters)) as connection:
            connection.autocommit = True
            yield connection.cursor()

    def query(self, sql):
        """Returns the first column."""
        with self.open_cursor() as cursor:
            cursor.execute(sql)
            return [row[0] for row in cursor.fetchall()] if cursor.description else None

    def get_path(self, relation):
        return self.data_directory / self.query(f"SELECT pg_relation_filepath('{relation}')")[0]

    def wait_for_replay(self, primary):
        (lsn,) = primary.query("SELECT pg_logical_emit_message(true, 'test', '')")
        wait_until(lambda: self.query(f"SELECT pg_last_wal_replay_lsn() > '{lsn}'")[0])


@contextlib.contextmanager
def create_servers(count):
    """Yields servers that have no data directory yet."""
    with tempfile.TemporaryDirectory(prefix="fta-members-") as directory, contextlib.ExitStack() as stack:
        if SERVER_USER:
            shutil.chown(directory, SERVER_USER)
        servers = [Server(pathlib.Path(directory), port) for port in range(1, count + 1)]
        for server in servers:
            stack.callback(server.stop, "immediate")
        yield servers


def initialize_primary(server):
    server.run_program(POSTGRES_BIN / "initdb", "-D", server.data_directory, "-U", "postgres", "-E", "UTF8",
                       "--locale=C", "--no-sync", "--data-checksums", "--wal-segsize=1", "--auth=trust")
    server.start()


def copy_data(source, target):
    target.run_program("cp", "-a", source.data_directory, target.data_directory)


def read_sql(group):
    return "\n".join(path.read_text() for path in sorted(SOURCE_DIRECTORY.glob(f"{group}/*.sql")))


def build_schema_replacement():
    functions = read_sql("functions")
    return f"DROP SCHEMA IF EXISTS fta CASCADE; CREATE SCHEMA fta; SET search_path = fta, public; {functions}"


def insert_files(server, first_id, last_id):
    ids = f"FROM generate_series({first_id}, {last_id}) id"
    server.query(f"""
        INSERT INTO entries (entry_id, parent_id, created_at_s, is_directory, name)
          SELECT id, id / 300, 0, false, 'file-' || id {ids};
        INSERT INTO files (file_id, size, adler32, dataset_id, class_id, is_archived)
          SELECT id, id, id, 1, 1, true {ids};
        INSERT INTO segments (file_id, position, length, tape_id, copy_number) SELECT id, id, 1, id / 100, 1 {ids}""")


def call_function(function, *servers, **options):
    request = {"function": function, "members": [server.parameters for server in servers], **options}
    return json.loads(subprocess.check_output([BIN_DIRECTORY / "verify-members", json.dumps(request)]))
