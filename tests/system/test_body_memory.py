"""The memory that JSON bodies take in a gateway follows the limits in docs/api.md."""

import concurrent.futures
import contextlib
import json
import pathlib
import re
import resource

import pytest

from harness import check_problem, get_json, wait_until

MIB = 1 << 20
MAX_BODY_BYTES = 64 * MIB
BODY_BUDGET_MIB = 256
PARSED_BUDGET_MIB = 512
UNUSED_ADDRESS_SPACE_MIB = 256  # For each request.
NESTED_ITEM = b"[" * 28 + b"]" * 28

pytestmark = pytest.mark.settings(catalog_members=1)


class GatewayMemory:
    """The growth of buffer-0's resident memory."""

    def __init__(self, cluster):
        self.process_directory = pathlib.Path("/proc", str(cluster.get_node("buffer-0")["pid"]))
        if re.search(r"lib[at]san", (self.process_directory / "maps").read_text()):
            pytest.skip("a sanitizer multiplies the resident memory")
        self.initial_mib = 0
        self.initial_mib = self.get_growth_mib("VmRSS")

    def get_growth_mib(self, field="VmHWM"):
        status = (self.process_directory / "status").read_text()
        return int(re.search(rf"{field}:\s*(\d+)", status)[1]) // 1024 - self.initial_mib

    @contextlib.contextmanager
    def limit_growth(self, max_growth_mib):
        """Makes allocations fail beyond `max_growth_mib` more private address space, whether or not it is resident."""
        pid = int(self.process_directory.name)
        limit_bytes = (self.initial_mib + self.get_growth_mib("VmData") + max_growth_mib) * MIB
        limits = resource.prlimit(pid, resource.RLIMIT_DATA)
        resource.prlimit(pid, resource.RLIMIT_DATA, (limit_bytes, limits[1]))
        yield
        resource.prlimit(pid, resource.RLIMIT_DATA, limits)


def fill_body(prefix, item, suffix, size=MAX_BODY_BYTES):
    return prefix + (item + b",") * ((size - len(prefix + item + suffix)) // (len(item) + 1)) + item + suffix


def post_in_parallel(cluster, path, body, count, **options):
    """Returns the set of statuses."""
    with concurrent.futures.ThreadPoolExecutor(count) as pool:
        return set(pool.map(lambda _: cluster.request("POST", path, data=body, **options).status_code, range(count)))


def test_scope_and_item_count_are_checked_before_items_are_built(cluster):
    memory, body = GatewayMemory(cluster), fill_body(b'{"paths":[', NESTED_ITEM, b"]}")
    token = cluster.create_token("monitor", "storage.poll:/nothing")
    check_problem(cluster.request("POST", "/api/v1/delete", data=body, token=token), 403)
    assert memory.get_growth_mib() < 16
    check_problem(cluster.request("POST", "/api/v1/archiveinfo", data=body, token=token), 413, "100000")
    assert memory.get_growth_mib() < 150
    assert post_in_parallel(cluster, "/api/v1/archiveinfo", body, 8, token=token) - {503} == {413}
    assert memory.get_growth_mib() < BODY_BUDGET_MIB + 64
    wait_until(lambda: memory.get_growth_mib("VmRSS") < 100, 10, "the return of the memory")


@pytest.mark.parametrize("path, prefix, item, suffix, size, count, expected_status", [
    ("/api/v1/archiveinfo", b'{"paths":[[', NESTED_ITEM, b"]]}", MAX_BODY_BYTES, 4, 200),
    ("/api/v1/archiveinfo", b'{"paths":["/a"],"other":[', NESTED_ITEM, b"]}", MAX_BODY_BYTES, 4, 200),
    ("/api/v1/archiveinfo", b'{"paths":[', b'"/' + b"x" * 700 + b'"', b"]}", MAX_BODY_BYTES, 4, 200),
    ("/api/v1/archiveinfo", b'{"paths":["', b"x", b'"]}', 63 * MIB, 4, 200),
    ("/api/admin/list_nodes", b'{"other":[', NESTED_ITEM, b"]}", 4 * MIB, 16, 400),
], ids=["one_item", "unknown_member", "long_paths", "one_string", "admin"])
def test_parallel_bodies_at_the_limit_stay_within_the_budgets(cluster, path, prefix, item, suffix, size, count,
                                                              expected_status):
    memory, body = GatewayMemory(cluster), fill_body(prefix, item, suffix, size)
    for request_count in (1, count):
        assert post_in_parallel(cluster, path, body, request_count) <= {expected_status, *[503] * (request_count > 1)}
        assert memory.get_growth_mib() < BODY_BUDGET_MIB + PARSED_BUDGET_MIB
    wait_until(lambda: memory.get_growth_mib("VmRSS") < BODY_BUDGET_MIB, 10, "the return of the memory")


@pytest.mark.parametrize("prefix, item, suffix, expected_status", [
    (b'{"paths":[', NESTED_ITEM, b"]}", 413), (b'{"paths":[[', NESTED_ITEM, b"]]}", 200),
    (b'{"paths":[', b'"/' + b"x" * 700 + b'"', b"]}", 200)], ids=["many_items", "one_item", "long_paths"])
def test_gateway_serves_bodies_at_the_limit_under_a_memory_cap(cluster, prefix, item, suffix, expected_status):
    memory, body = GatewayMemory(cluster), fill_body(prefix, item, suffix)
    cap_mib, request_count = BODY_BUDGET_MIB + PARSED_BUDGET_MIB, 8
    with memory.limit_growth(cap_mib):
        assert post_in_parallel(cluster, "/api/v1/archiveinfo", body, 1, endpoint=0) == {expected_status}
    # RLIMIT_DATA also counts pages that take no memory: a body's unwritten reservation, and those that malloc_trim has
    # returned from a thread's arena. The kernel's peak of resident memory is what must stay below `cap_mib`.
    with memory.limit_growth(cap_mib + request_count * UNUSED_ADDRESS_SPACE_MIB):
        statuses = post_in_parallel(cluster, "/api/v1/archiveinfo", body, request_count, endpoint=0)
        assert statuses <= {expected_status, 503}
        cluster.write_file("/file", b"content", endpoint=0)
    assert memory.get_growth_mib() < cap_mib
    assert "bad_alloc" not in cluster.read_log("buffer-0")


def test_huge_stage_item_fails_alone(cluster):
    cluster.write_file("/file", b"content")
    memory, item = GatewayMemory(cluster), ["\x7f" + '"' * (17 * MIB)]
    response = cluster.request("POST", "/api/v1/stage", json={"files": [{"path": "/file"}, item]})
    request_id = get_json(response, 201)["requestId"]
    assert memory.get_growth_mib() < BODY_BUDGET_MIB
    paths = {entry["state"]: entry["path"] for entry in cluster.get_stage_status(request_id)["files"]}
    assert paths == {"COMPLETED": "/file", "FAILED": json.dumps(item, ensure_ascii=False)[:64 << 10]}
    assert cluster.request("POST", f"/api/v1/stage/{request_id}/cancel", json={"paths": [item]}).ok
