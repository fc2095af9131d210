"""Regression: a node erases intact records that it had found damaged before their segment was
restored.

The only holder's segment is overwritten with zeros, and one read notices that. The operator stops
the node, restores the segment from a backup, and starts the node. In the control the node is
stopped before the damage.
"""

import shutil
import signal
import time

from harness.cluster import Cluster
from harness.cluster_node import scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB


def test_restored_records_are_kept(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(5)]
    cluster.wait_until_active()
    link = cluster.upload_file(24 * MIB)["link"]
    addresses = cluster.wait_for_copies(5)
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    backup = segment_path.read_bytes()
    for node in cluster.nodes if IS_CONTROL else other_nodes:
        node.stop_process()
    with segment_path.open("r+b") as file:
        file.write(bytes(len(backup)))
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()
    time.sleep(20)  # Repair reads from the holder, which updates its index every 10 s.

    holder.stop_process(signal.SIGTERM)
    segment_path.write_bytes(backup)
    require_condition(scan_segments(holder) == addresses, "the segment is intact again")
    holder.start_process()
    time.sleep(10)
    erased_count = len(addresses - scan_segments(holder))
    outcome = cluster.try_client_command("get", link, directory / "copy", "--retry-for", "5s")
    assert_no_bug(
        erased_count > 0,
        f"the start erased {erased_count} of {len(addresses)} intact last copies; "
        f"get: {describe_outcome(outcome)}",
    )
