"""A node without positions never offers the chunks that its store finds later.

An unreachable node has the last copies, in two segments, of which one is missing at its start. It
hands the other off. The missing segment is then copied back, and the node lists its chunks. They
must reach their members too. In the control the segment is back before the start.
"""

import contextlib
import shutil
import signal
import time

import pytest

from harness.cluster import Cluster
from harness.cluster_node import scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.programs import wait_until

CLOSED_PORT = 7401
# Five passes of the handoff.
REPAIR_TIMEOUT_S = 150


@pytest.mark.slow
def test_restored_segment_is_handed_off(directory):
    cluster = Cluster(directory, relayed_nodes="off")
    *members, holder = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    cluster.upload_file(8 * MIB)
    cluster.wait_for_copies(6)
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    holder.stop_process(signal.SIGTERM)
    holder.start_process()
    cluster.wait_until_active()
    cluster.upload_file(MIB)
    addresses = cluster.wait_for_copies(6)

    holder.stop_process(signal.SIGTERM)
    for node in members:
        node.stop_process()
    for node in members:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()
    cluster.wait_until_active(members)
    if not IS_CONTROL:
        segment_path.rename(directory / "backup")
    initial_addresses = scan_segments(holder)
    holder.start_process(advertise=f"{holder.ip}:{CLOSED_PORT}")
    wait_until(lambda: holder.get_status().get("state") == "unreachable", 120, "unreachable", 1)
    wait_until(lambda: initial_addresses <= set(cluster.map_holders(members)), 120, "handoff", 1)
    time.sleep(10)
    if not IS_CONTROL:
        shutil.copy(directory / "backup", segment_path)
    wait_until(lambda: holder.list_chunks() == addresses, 60, "the holder lists all chunks", 1)

    def count_missing_chunks():
        return len(addresses - set(cluster.map_holders(members)))

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: count_missing_chunks() == 0, REPAIR_TIMEOUT_S, "handoff", 2)
    require_condition(holder.is_running(), "the holder runs")
    assert_no_bug(
        count_missing_chunks() > 0,
        f"{count_missing_chunks()} of {len(addresses)} chunks are on no member; "
        f"{holder.describe_status()}",
    )
