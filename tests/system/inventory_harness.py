"""A cluster of several machines whose inventory a test edits."""

import os

from harness import DEFAULT_SETTINGS, run_fta

FULL_HOST = ('nodes = [{role = "catalog"}, {role = "buffer"}, {role = "tape", drives = 1}, {role = "scheduler"}]\n'
             "libraries = [{tapes = 10}]")


class Inventory:
    """Host `index` is named host{index}, and has the TOML keys entries[index]."""

    def __init__(self, make_cluster, subnet, host_count=5, **settings):
        self.directory = make_cluster().directory
        self.directory.chmod(0o755)
        self.path = self.directory / "inventory.toml"
        self.settings = DEFAULT_SETTINGS | settings
        self.entries = dict.fromkeys(range(3), FULL_HOST)
        self.addresses = [f"127.{subnet}.{os.getpid() % 250}.{index + 1}" for index in range(host_count)]
        self.hosts = [make_cluster(self.directory / f"host{index}") for index in range(host_count)]
        run_fta("cluster", "create-secrets", self.directory / "secrets")

    def write_file(self):
        self.path.write_text(
            'secrets_directory = "secrets"\n[settings]\n'
            + "".join(f'{key} = "{value}"\n' for key, value in self.settings.items())
            + "".join(f'[[hosts]]\nname = "host{index}"\naddress = "{self.addresses[index]}"\n'
                      f'directory = "host{index}"\n{entry}\n' for index, entry in self.entries.items()))

    def start_host(self, index, *arguments, path=None, **options):
        return run_fta("cluster", "up", "--inventory", path or self.path, "--host", f"host{index}", *arguments,
                       **options)

    def start_hosts(self, *arguments):
        """Writes the file, and returns once every node is ready."""
        self.write_file()
        for index in self.entries:
            self.start_host(index, *arguments, *["--wait"] * (index == max(self.entries)))
