"""Regression: a running node never indexes a segment that got its final size before its content.

The only holder's segment is restored from a backup by a program that first sets the file's size,
as a parallel download does. The node then restarts. In the control the file grows by appending.
"""

import shutil
import signal
import time

from harness.cluster import Cluster
from harness.cluster_node import scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB


def test_restored_segment_is_indexed(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    link = cluster.upload_file(24 * MIB)["link"]
    addresses = cluster.wait_for_copies(6)
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    backup = segment_path.read_bytes()
    for node in cluster.nodes:
        node.stop_process()
    for node in cluster.nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()
    cluster.wait_until_active()

    with segment_path.open("wb", buffering=0) as file:
        if not IS_CONTROL:
            file.truncate(len(backup))
        for offset in range(0, len(backup), MIB):
            file.write(backup[offset : offset + MIB])
            time.sleep(1)
    holder.stop_process(signal.SIGTERM)
    holder.start_process()
    cluster.wait_until_active()
    require_condition(scan_segments(holder) == addresses, "the segment is intact")

    leave_outcome = holder.try_command("leave", "--timeout", "120s")
    hidden_count = len(addresses - holder.list_chunks())
    sole_count = len(addresses - set(cluster.map_holders(other_nodes)))
    get_outcome = cluster.try_client_command("get", link, directory / "copy", "--retry-for", "5s")
    assert_no_bug(
        hidden_count > 0,
        f"after a restart the node omits {hidden_count} of its {len(addresses)} intact chunks; "
        f"{sole_count} have no other copy; leave: {describe_outcome(leave_outcome)}; "
        f"get: {describe_outcome(get_outcome)}",
    )
