"""A `get` ends even if its holders are busy or fail in the middle of ranged transfers.

The deadlock depends on timing, so many downloads start at different times. Each needs about 50 s.
In the control, there are 4 downloads and no node fails.
"""

import filecmp
import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file

DOWNLOAD_COUNT = 4 if IS_CONTROL else 30
TIMEOUT_S = 110


@pytest.mark.slow
@pytest.mark.parametrize("has_outage", [False, True])
def test_ranged_get_ends_when_holders_fail(stack, directory, has_outage):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    link = client.run_command("put", write_random_file(directory / "clip", 45 * MIB))["link"]
    options = ("--bwlimit", "1M", "--retry-for", "10s")
    processes = []
    for index in range(DOWNLOAD_COUNT):
        output_path = directory / f"copy{index}"
        processes.append(network.start_command(client, "get", link, output_path, *options))
        time.sleep(0.2)
    if has_outage and not IS_CONTROL:
        time.sleep(2)
        network.stop_nodes()
        time.sleep(3)
        network.start_nodes()
    downloads = list(enumerate(processes))
    deadline = time.monotonic() + TIMEOUT_S
    while processes and time.monotonic() < deadline:
        time.sleep(1)
        processes = [process for process in processes if process.poll() is None]
    last_lines = [network.read_stderr(process).splitlines()[-1] for process in processes]
    stalled_lines = [line for line in last_lines if line.endswith(b" 0 B/s")]
    assert_no_bug(
        stalled_lines,
        f"{len(processes)} downloads still run, {len(stalled_lines)} stalled: {stalled_lines[:1]}",
    )
    completed_indexes = [index for index, process in downloads if process.poll() == 0]
    print(f"{len(completed_indexes)} of {DOWNLOAD_COUNT} downloads succeeded")
    assert completed_indexes, "no download succeeded"
    for index in completed_indexes:
        assert filecmp.cmp(directory / "clip", directory / f"copy{index}", shallow=False)
