"""O16: `leave` must succeed once a chunk whose header block reads as zeros has been repaired.

One 4 KiB header block, over 8 MiB before the end of its segment, is zeroed. A read finds it, and
the node fetches the chunk again. In the control, the block is overwritten with non-zero bytes.
"""

import signal

import pytest

from harness.cluster import Cluster
from harness.cluster_node import BLOCK_SIZE, scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
def test_leave_succeeds_after_zeroed_header_is_repaired(directory):
    cluster = Cluster(directory, ("--audit-interval", "0.05s"))
    *other_nodes, holder = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    cluster.upload_file(20 * MIB)
    addresses = cluster.wait_for_copies(7)
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    data = segment_path.read_bytes()
    members = cluster.map_members(addresses)
    offset, address = next(
        (offset, data[offset + 28 : offset + 60].hex())
        for offset in range(0, len(data), BLOCK_SIZE)
        if data.startswith(b"LKCH", offset)
        and int.from_bytes(data[offset + 24 : offset + 28]) == MIB
        and holder.index in members[data[offset + 28 : offset + 60].hex()]
    )
    with segment_path.open("r+b") as file:
        file.seek(offset)
        file.write((b"x" if IS_CONTROL else b"\0") * BLOCK_SIZE)
    wait_until(lambda: address in scan_segments(holder), 300, "the chunk is repaired", 1)

    # The error message of `leave` recommends a restart.
    holder.stop_process(signal.SIGTERM)
    holder.start_process()
    cluster.wait_until_active()
    outcome = holder.try_command("leave", "--timeout", "120s")
    copy_count = min(map(len, cluster.map_holders(other_nodes).values()))
    assert_no_bug(
        outcome.exit_status != 0,
        f"each chunk has {copy_count} other copies; leave: {describe_outcome(outcome)}, "
        f"'{holder.get_status()['state_reason']}'",
    )
