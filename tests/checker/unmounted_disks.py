"""R8: nodes start while their disks are not mounted, the clients keep writing, and then the disks return."""

import contextlib
import pathlib
import random
import shutil
import time

from injector import Injector
from simulated_cluster import LIBRARIES, SimulatedCluster

DISK_ROLES = ("library", "buffer", "backup")
UNMOUNTED_S = (6, 12)
DATA_PATTERNS = ("*.tape", "replicas/??/*", "chain-*")


def unmount_disk(directory: pathlib.Path, has_mount_point: bool) -> None:
    directory.rename(directory.with_suffix(".unmounted"))
    if has_mount_point:
        directory.mkdir()


def mount_disk(directory: pathlib.Path) -> list[str]:
    """Returns the data that was written to the mount point, and that the disk now hides."""
    hidden_paths = [str(path) for pattern in DATA_PATTERNS for path in directory.glob(pattern)]
    shutil.rmtree(directory, ignore_errors=True)
    directory.with_suffix(".unmounted").rename(directory)
    return hidden_paths


def start_without_disks(cluster: SimulatedCluster, role: str, injector: Injector, generator: random.Random) -> int:
    """Affects one or two disks of `role`: no copy is destroyed, so the cluster must tolerate any number."""
    is_library = role == "library"
    names = generator.sample(list(LIBRARIES) if is_library else cluster.list_nodes(role), generator.randint(1, 2))
    nodes = [node for name in names for node in LIBRARIES.get(name, [name])]
    directories = [cluster.get_library_directories()[name] if is_library else cluster.get_data_directory(name)
                   for name in names]
    has_mount_point, restarts_for_mount = generator.random() < 0.5, generator.random() < 0.5
    with injector.reserve_nodes(nodes):
        fault_id = injector.record_fault(f"unmounted_{role}", names, has_mount_point=has_mount_point,
                                         has_replica_damage=role == "buffer", unmounted_libraries=names * is_library)
        cluster.change_nodes("kill", nodes)
        for name, directory in zip(names, directories):
            unmount_disk(directory, has_mount_point)
            cluster.start_host(name)
        time.sleep(generator.uniform(*UNMOUNTED_S))
        is_in_use = any(any(directory.glob("*")) for directory in directories)
        with injector.kill_nodes(nodes) if restarts_for_mount or is_in_use else contextlib.nullcontext():
            hidden_paths = [path for directory in directories for path in mount_disk(directory)]
    if hidden_paths:
        injector.client.recorder.report("written_to_mount_point", f"fault {fault_id}: {hidden_paths[:5]}")
    return fault_id
