"""During an outage `fta` exits with status 75, within its timeout."""

import pytest

from harness import run_fta

pytestmark = pytest.mark.settings(catalog_members=1)


@pytest.mark.settings(catalog_wait_s=55)
def test_audit_timeout_covers_a_catalog_outage(cluster):
    cluster.kill(*cluster.get_node_names("catalog"))
    environment = {"FTA_ENDPOINT": cluster.endpoints[0], "BEARER_TOKEN": cluster.admin_token}
    assert run_fta("audit", "--timeout", "1s", env=environment, check=False, timeout_s=40).returncode == 75
