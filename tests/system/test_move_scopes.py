"""Neither a move nor a mistyped scope gives a token an unintended permission."""

import pytest

pytestmark = pytest.mark.settings(catalog_members=1)


@pytest.mark.parametrize("scopes, source, destination, expected_status", [
    ("create:/raw modify:/home read:/home", "/raw", "/home/raw", 403),
    ("create:/raw create:/home", "/raw/run/file", "/home/file", 403),  # Another token of the user can read /home.
    ("create:/raw read:/raw/mine", "/raw/run/file", "/raw/mine/file", 403),
    ("create:/raw modify:/raw/mine", "/raw/run/file", "/raw/mine/file", 403),
    ("create:/raw stage:/raw/mine", "/raw/run/file", "/raw/mine/file", 403),
    ("create:/raw read:/raw/new/file", "/raw/run", "/raw/new", 403),
    ("create:/raw read:/raw/new/", "/raw/run", "/raw/new", 403),
    ("create:/raw read:/raw/new read:/raw/run/file/", "/raw/run/file", "/raw/new", 403),
    ("modify:/raw modify:/home read:/home", "/raw/run", "/home/run", 403),
    ("create:/raw", "/raw/run/file", "/raw/mine/file", 201),
    ("create:/raw/ read:/raw/ modify:/home read:/home", "/raw/run", "/raw/new", 201),
    ("create:/raw read:/raw/run/ read:/raw/new/", "/raw/run", "/raw/new", 201),
    ("create:/raw read:/raw/run/file read:/raw/new/file", "/raw/run", "/raw/new", 201),
    ("modify:/raw create:/home", "/raw/run", "/home/run", 201),
    ("modify:/raw read:/raw modify:/home read:/home", "/raw/run", "/home/run", 201),
])
def test_move_adds_no_permission(shared_cluster, directory, scopes, source, destination, expected_status):
    for path in ("/raw/run/file", "/raw/mine/other", "/home/other"):
        shared_cluster.write_file(directory + path, b"")
    token = shared_cluster.create_token(
        "alice", *("storage." + scope.replace(":", f":{directory}") for scope in scopes.split()))
    response = shared_cluster.request("MOVE", directory + source, token=token,
                                      headers={"Destination": directory + destination})
    assert response.status_code == expected_status, response.text
    assert shared_cluster.get(f"{directory}/raw/run/file").status_code == (404 if response.ok else 200)


def test_scope_with_a_space_in_its_path_is_refused(shared_cluster):
    for scope in ("storage.modify:/data/run 7", "storage.modify:/data/run "):
        result = shared_cluster.run_fta("token", "create", "--subject=alice", "--scope", scope, check=False)
        assert result.returncode != 0 and "%20" in result.stderr and not result.stdout
    assert shared_cluster.create_token("alice", "storage.modify:/data/run%207 storage.read:/data")
