"""An unacknowledged write that a power loss tore does not block `leave`.

The test writes the state after the crash: the first record of a new segment is zeros, or lacks its
first half. In the control, the same bytes follow an indexed record.
"""

import os

import pytest

from harness.cluster import Cluster
from harness.cluster_node import BLOCK_SIZE
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB


@pytest.mark.slow
@pytest.mark.parametrize("content", ["zeros", "second_half"])
def test_leave_succeeds_after_torn_first_write(directory, content):
    cluster = Cluster(directory)
    *_, holder = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    cluster.upload_file(4 * MIB)
    cluster.wait_for_copies(7)
    holder.stop_process()
    (path,) = holder.data_directory.glob("chunks/*.segment")
    if not IS_CONTROL:
        (path := path.with_name("00000000000000aa.segment")).touch()
    with path.open("r+b") as file:
        file.seek(0 if content == "zeros" else MIB // 2, os.SEEK_END)
        file.write(
            bytes(MIB + BLOCK_SIZE) if content == "zeros" else os.urandom(MIB // 2 + BLOCK_SIZE)
        )
    holder.start()
    cluster.wait_until_active()
    holder.stop()
    holder.start()
    cluster.wait_until_active()
    outcome = holder.try_command("leave", "--timeout", "90s")
    assert_no_bug(outcome.exit_status != 0, f"leave: {outcome.output.get('error')}")
