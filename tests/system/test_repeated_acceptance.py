"""One backup can be accepted again, after the catalog that continued it has been lost too."""

import shutil

import pytest

from test_older_catalog import accept_backup, check_files, end_backup, write_files


@pytest.mark.settings(catalog_members=1, backup_nodes=1, backup_is_synchronous=False, tape_copies=1)
def test_second_acceptance_of_a_backup_reuses_no_tape_id(cluster):
    cluster.run_fta("tape", "disable", *(tape["name"] for tape in cluster.run_fta_json("tape", "ls")))
    contents = write_files(cluster, "/older", 1)
    end_backup(cluster)
    backup_copy = shutil.copytree(cluster.get_data_directory("backup-0"), cluster.directory / "backup-copy")
    accept_backup(cluster)
    cluster.run_fta("tape", "add", "--library=library-0", "--count=3")
    cluster.evict(list(contents))

    cluster.down()
    shutil.rmtree(cluster.get_data_directory("catalog-0") / "postgresql")
    cluster.run_fta("cluster", "restore-catalog", "catalog-0", "--from", backup_copy)
    cluster.up("--catalog-only")
    for _ in range(2):  # As often as accept_backup.
        cluster.run_fta("cluster", "clear-halt", "--accept-older-catalog")
    cluster.up().run_fta("tape", "add", "--library=library-0", "--count=3")
    check_files(cluster, contents)
