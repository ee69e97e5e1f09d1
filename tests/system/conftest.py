"""Fixtures for system tests.

    def test_example(cluster): ...                      a fresh cluster with harness.DEFAULT_SETTINGS

    @pytest.mark.settings(buffer_capacity_bytes="20MB")  the same with other settings
    def test_example(cluster): ...

    def test_example(shared_cluster): ...               one cluster for the module, configured by its `pytestmark`

    def test_example(make_cluster): ...                 make_cluster() returns a cluster that has not been started

Every cluster is stopped and deleted afterwards; with FTA_KEEP_CLUSTERS=1 its directory stays.
"""

import contextlib
import os
import pathlib
import re
import shutil
import tempfile
import uuid

import pytest

pytest.register_assert_rewrite("harness", "catalog_harness")
import catalog_harness  # noqa: E402
import harness  # noqa: E402

LOG_LINE_COUNT = 25
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING): \w+Sanitizer|: runtime error: |invariant violated")
active_clusters = []


@contextlib.contextmanager
def manage_cluster(directory=None):
    cluster = harness.Cluster(directory or tempfile.mkdtemp(prefix="fta-test-"))
    active_clusters.append(cluster)
    try:
        yield cluster
    finally:
        active_clusters.remove(cluster)
        if (cluster.directory / "cluster.json").exists():
            cluster.down()
        reports = [f"{name}: {log[match.start():][:4000]}" for name, log in read_logs(cluster).items()
                   if (match := SANITIZER_REPORT.search(log))]
        if not os.environ.get("FTA_KEEP_CLUSTERS"):
            shutil.rmtree(cluster.directory, ignore_errors=True)
    assert not reports, "\n".join(reports)


def read_logs(cluster):
    return {path.stem: path.read_text(errors="replace") for path in sorted(cluster.directory.glob("logs/*.log"))}


def get_settings(node):
    settings = dict(harness.DEFAULT_SETTINGS)
    for marker in reversed(list(node.iter_markers("settings"))):
        settings.update(marker.kwargs)
    return settings


@pytest.fixture
def make_cluster():
    with contextlib.ExitStack() as stack:
        yield lambda directory=None: stack.enter_context(manage_cluster(directory and pathlib.Path(directory)))


@pytest.fixture
def cluster(request, make_cluster):
    return make_cluster().up(**get_settings(request.node))


@pytest.fixture
def catalog(make_cluster):
    return catalog_harness.start_catalog(make_cluster().directory)


@pytest.fixture(scope="module")
def make_module_cluster():
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(manage_cluster())


@pytest.fixture(scope="module")
def shared_cluster(request, make_module_cluster):
    return make_module_cluster().up(**get_settings(request.node))


@pytest.fixture
def directory():
    """A path in the archive that no other test uses."""
    return f"/{uuid.uuid4().hex}"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    for cluster in active_clusters if report.failed else []:
        for name, log in read_logs(cluster).items():
            report.sections.append((f"{cluster.directory}: {name}", "\n".join(log.splitlines()[-LOG_LINE_COUNT:])))
