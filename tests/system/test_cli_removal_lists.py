"""`fta rm` reads exactly the list that it is given, and a nested list costs no request for each directory."""

import pytest

from http_relay import run_relay
from test_cli import list_names
from test_cli_outcomes import write_files

pytestmark = pytest.mark.settings(catalog_members=1)


@pytest.mark.parametrize("descriptor_directory", ["/dev/fd", "/proc/self/fd"])
def test_inherited_descriptor_is_read_from_its_offset(shared_cluster, directory, tmp_path, descriptor_directory):
    (tmp_path / "list").write_text("\n".join(write_files(shared_cluster, directory, "kept", "deleted")))
    with open(tmp_path / "list", "rb", buffering=0) as stream:
        stream.readline()
        descriptor = stream.fileno()
        shared_cluster.run_fta("rm", "--from-file", f"{descriptor_directory}/{descriptor}", pass_fds=[descriptor])
    assert list_names(shared_cluster, directory) == ["kept"]


def test_request_count_does_not_grow_with_the_listed_subdirectories(shared_cluster, directory):
    subdirectory_count = 20
    paths = write_files(shared_cluster, directory, *(f"{index}/file" for index in range(subdirectory_count)))
    request_bodies = set()
    with run_relay(shared_cluster, after_body=lambda request: request_bodies.add(request.body)) as run_relayed:
        result = run_relayed("rm", "-ry", directory, *paths, *(path.removesuffix("/file") for path in paths))
    assert result.returncode == 0 and shared_cluster.get(directory).status_code == 404
    assert len(request_bodies) < subdirectory_count
