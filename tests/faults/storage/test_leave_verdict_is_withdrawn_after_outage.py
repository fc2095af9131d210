"""Regression: `leave` keeps saying "safe to switch off" while the node has the only copies of
chunks.

A node with an upload_limit of 1M has left, and still runs. The other nodes then restart with empty
disks. 75 s later, after two sample intervals, the operator runs `leave` again, deletes
the data directory if it succeeds, and a client reads the file. In the control the disks are kept.
"""

import shutil
import time

import pytest

from harness.cluster import Cluster
from harness.cluster_node import get_read_bytes
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB
from harness.programs import wait_until
from harness.selected_chunks import upload_selected_chunks


@pytest.mark.slow
def test_leave_verdict_is_withdrawn_after_outage(directory):
    cluster = Cluster(directory)
    other_nodes = [cluster.add_node() for _ in range(6)]
    leaving_node = cluster.add_node()
    cluster.wait_until_active()
    link = cluster.upload_file(100 * MIB)["link"]
    # Among few chunks, a sample often fails only because the handoff is sending one of its chunks.
    upload_selected_chunks(cluster, "tree", 2000, lambda address: True)
    addresses = cluster.wait_for_copies()
    leaving_node.stop_process()
    leaving_node.start_process(upload_limit="1M")
    cluster.wait_until_active()
    if leaving_node.try_command("leave", "--timeout", "300s").exit_status != 0:
        raise RuntimeError("the first leave failed")
    log_message("the first leave succeeded")
    time.sleep(60)

    # A sample reads 16 records from the disk. The restart fits between two samples.
    read_bytes = get_read_bytes(leaving_node)
    wait_until(
        lambda: get_read_bytes(leaving_node) > read_bytes + 15 * 4096, 120, "a sample check", 0.2
    )
    time.sleep(1)
    for node in other_nodes:
        node.stop_process()
    for node in other_nodes:
        if not IS_CONTROL:
            shutil.rmtree(node.data_directory / "chunks")
        node.start_process()
    for _ in range(5):
        time.sleep(15)
        sole_count = len(addresses - set(cluster.map_holders(other_nodes)))
        log_message(f"{sole_count} chunks have no other copy;", leaving_node.describe_status())

    outcome = leaving_node.try_command("leave", "--timeout", "10s")
    if outcome.exit_status != 0:
        log_message(f"leave refuses: {outcome.output['error']['message']}")
        return
    leaving_node.stop_process()
    shutil.rmtree(leaving_node.data_directory)
    lost_count = len(addresses - set(cluster.map_holders()))
    outcome = cluster.try_client_command("get", link, directory / "copy", "--retry-for", "0s")
    assert_no_bug(
        lost_count > 0,
        f"leave exited with 0 while {lost_count} of {len(addresses)} chunks had no other copy; "
        f"after the deletion of the data directory, get exits with {outcome.exit_status}",
    )
