"""Regression: the last live holder restarts, stays `probing`, and a link no longer reads its
chunks.

Five dialable nodes store a file. Four die, and the file stays readable from the fifth, a bootstrap
node. Then that node restarts; the control omits that. The reader has only the link and the network
file.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, BrokenPromiseError, log_message
from harness.programs import wait_until
from harness.routed_network import RoutedNetwork

RECOVERY_TIMEOUT_S = 240


@pytest.mark.slow
def test_sole_holder_serves_after_restart(stack, directory):
    network = RoutedNetwork(stack, directory)
    survivor, *others = [network.add_node() for _ in range(5)]
    network.wait_for_convergence()
    link, content = network.upload_file("clip", 3 << 20)
    wait_until(
        lambda: len({tuple(node.list_chunks()) for node in network.nodes}) == 1,
        120,
        "all 5 nodes store all chunks",
    )
    for node in others:
        node.kill()
    wait_until(lambda: survivor.get_status().get("peer_count") == 0, 120, "the evictions")
    if error := network.try_download(link, content, has_home=False):
        raise RuntimeError(f"get failed before the restart: {error}")
    log_message("the file is readable from the last node")
    if not IS_CONTROL:
        survivor.stop()
        survivor.start()
    start_time = time.monotonic()
    time.sleep(20)
    while error := network.try_download(link, content, has_home=False):
        log_message(error)
        if (duration_s := time.monotonic() - start_time) > RECOVERY_TIMEOUT_S:
            status = survivor.get_status()
            raise BrokenPromiseError(
                f"a dialable holder runs with {status['chunk_count']} chunks in state "
                f"{status['state']}, but get fails {duration_s:.0f} s after its restart: {error}"
            )
        time.sleep(10)
    log_message(f"get succeeded after {time.monotonic() - start_time:.0f} s")
