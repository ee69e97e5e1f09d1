"""A probe's scan of the buffer disks can overlap a fault that removes one."""

import os
import shutil

from rule_probes import find_replicas


def test_scan_continues_after_removed_disk(tmp_path, monkeypatch):
    removed_disk, intact_disk = disks = [tmp_path / "buffer-0", tmp_path / "buffer-1"]
    for disk in disks:
        (disk / "replicas/06").mkdir(parents=True)
        (disk / "replicas/06/6-1").touch()
        (disk / "replicas/06/66-1").touch()
    scan_directory = os.scandir

    def remove_disk_before_scan(path):
        if str(path) == str(removed_disk / "replicas/06"):
            shutil.rmtree(removed_disk)
        return scan_directory(path)

    monkeypatch.setattr(os, "scandir", remove_disk_before_scan)
    assert find_replicas(disks, {"result": {"headers": {"etag": '"6"'}}}) == [intact_disk / "replicas/06/6-1"]
    assert not removed_disk.exists()
