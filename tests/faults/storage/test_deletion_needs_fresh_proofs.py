"""Regression (P1): a node that is suspended while it sheds copies deletes them later on the old
proofs.

The capacity of one of 7 nodes is lowered, and the node is stopped (SIGSTOP) while it deletes. The
other six then die for good. 120 s later the node continues, and must delete nothing except the one
record whose removal was running. In the control the capacity is not lowered.
"""

import shutil
import signal
import time

import pytest

from harness.cluster import Cluster
from harness.cluster_node import get_read_bytes, scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB
from harness.programs import wait_until

PAUSE_S = 120


@pytest.mark.slow
def test_deletion_needs_fresh_proofs(directory):
    cluster = Cluster(directory)
    node, *other_nodes = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    link = cluster.upload_file(60 * MIB)["link"]
    cluster.wait_for_copies()
    node.stop_process(signal.SIGTERM)
    node.start_process(capacity="2G" if IS_CONTROL else "58M")
    if IS_CONTROL:
        cluster.wait_until_active()
    else:
        # The node reads its own copies once the proofs of a batch have arrived.
        wait_until(lambda: get_read_bytes(node) > 4 * MIB, 120, "the node checks proofs", 0.0002)
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    addresses = scan_segments(node)
    log_message(f"the node is stopped with {len(addresses)} chunks")
    for other_node in other_nodes:
        other_node.stop_process()
        shutil.rmtree(other_node.data_directory)
    time.sleep(PAUSE_S)
    node.process.send_signal(signal.SIGCONT)
    time.sleep(20)
    lost_count = len(addresses - scan_segments(node))
    log_message(node.describe_status())
    outcome = cluster.try_client_command("get", link, directory / "copy", "--retry-for", "0s")
    assert_no_bug(
        lost_count > 1,
        f"{PAUSE_S} s after the death of all other holders the node deleted {lost_count} last "
        f"copies; "
        f"get exits with {outcome.exit_status} {outcome.output.get('error', {}).get('code', '')}",
    )
