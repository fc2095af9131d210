"""A running node keeps listing the chunks in the new holes of a segment.

An interrupted restore replaces a member's segment by a file of the same size, of which only the
first half is written. The member must fetch the other chunks again.
In the control the file has half of the size instead.
"""

import os
import signal
import time

import pytest

from harness.cluster import Cluster
from harness.cluster_node import BLOCK_SIZE, scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.store_faults import try_wait_until, upload_chunks

# In a store without other chunks, the scrubber reads a hole within seconds.
OTHER_CHUNK_COUNT = 4000
# The holders offer a new chunk to each other for this long, which would replace a lost copy.
HINTED_HANDOFF_DELAY_S = 45
# The bound of a repair that no link limits.
REPAIR_TIMEOUT_S = 120


@pytest.mark.slow
def test_running_node_notices_holes_in_segment(directory):
    cluster = Cluster(directory)
    member, *_ = [cluster.add_node() for _ in range(5)]
    cluster.wait_until_active()
    upload_chunks(cluster, OTHER_CHUNK_COUNT, 64)
    cluster.wait_for_copies(5)
    member.stop_process(signal.SIGTERM)
    other_paths = set(member.data_directory.glob("chunks/*.segment"))
    member.start_process()
    cluster.wait_until_active()
    cluster.upload_file(4 * MIB)
    addresses = cluster.wait_for_copies(5)
    time.sleep(HINTED_HANDOFF_DELAY_S)

    (segment_path,) = set(member.data_directory.glob("chunks/*.segment")) - other_paths
    backup = segment_path.read_bytes()
    block_offsets = range(0, len(backup), BLOCK_SIZE)
    offsets = [offset for offset in block_offsets if backup.startswith(b"LKCH", offset)]
    with segment_path.open("wb") as file:
        if not IS_CONTROL:
            os.ftruncate(file.fileno(), len(backup))
        file.write(backup[: offsets[len(offsets) // 2]])
    require_condition(scan_segments(member) < addresses, "the member has lost chunks")

    is_repaired = try_wait_until(lambda: scan_segments(member) >= addresses, REPAIR_TIMEOUT_S, 5)
    assert_no_bug(
        not is_repaired,
        f"the member lists {len(member.list_chunks())} of {len(addresses)} chunks, and its "
        f"segments have {len(scan_segments(member))}; {member.describe_status()}",
    )
