"""Regression: a node took up to 75 MiB while many slow clients used a small network.

Such clients send their chunks in blocks, over many connections. In the second round, others read,
and two nodes refill their stores. In the control there are only two uploading clients.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.measurement import get_memory_mib
from harness.store_faults import erase_stores

CLIENT_COUNT = 2 if IS_CONTROL else 24
READER_COUNT = 4
MAX_MEMORY_MIB = 64


@pytest.mark.slow
def test_busy_node_stays_within_its_memory(directory):
    cluster = Cluster(directory)
    nodes = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    paths = [cluster.create_file(8 * MIB) for _ in range(2 * CLIENT_COUNT)]

    def upload_file(path):
        return cluster.run_client_command("put", path, "--max-price", 1000, "--bwlimit", "4M")

    with ThreadPoolExecutor(CLIENT_COUNT + READER_COUNT) as executor:
        uploads = list(executor.map(upload_file, paths[:CLIENT_COUNT]))
        erase_stores(nodes[:2])
        for node in nodes[:2]:
            node.start_process()
        jobs = [executor.submit(upload_file, path) for path in paths[CLIENT_COUNT:]]
        for index, upload in enumerate(uploads[:READER_COUNT]):
            arguments = ("get", upload["link"], directory / f"copy-{index}")
            jobs.append(executor.submit(cluster.run_client_command, *arguments))
        for job in jobs:
            job.result()
    peaks_mib = [round(get_memory_mib(node.pid, "VmHWM"), 1) for node in nodes]
    assert_no_bug(max(peaks_mib) > MAX_MEMORY_MIB, f"the nodes' peaks in MiB are {peaks_mib}")
