"""Background clients that must not see a single failure. They do not retry."""

import concurrent.futures
import contextlib
import os
import threading


@contextlib.contextmanager
def run_client_load(cluster, **options):
    """Writes, reads through every buffer node and deletes, with a new connection and the current admin token for each
    request. Yields a list that grows by the path of each finished cycle. `options` go to Cluster.request."""
    stop_event, paths = threading.Event(), []

    def run_client(endpoint):
        cycle_count = 0
        while cycle_count == 0 or not stop_event.wait(0.01):
            path, content = f"/load/{os.urandom(8).hex()}", os.urandom(100_000)
            cluster.write_file(path, content, endpoint=endpoint, **options)
            assert all(cluster.read_file(path, endpoint=other, **options) == content for other in cluster.endpoints)
            assert cluster.delete(path, endpoint=endpoint, **options).status_code == 204
            paths.append(path)
            cycle_count += 1

    with concurrent.futures.ThreadPoolExecutor() as executor:
        clients = [executor.submit(run_client, endpoint) for endpoint in cluster.endpoints]
        try:
            yield paths
        finally:
            stop_event.set()
    for client in clients:
        client.result()
