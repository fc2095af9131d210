"""`leave` ends or names the cause if monthly_traffic_limit is exhausted.

Seven other nodes run, so no chunk has to be sent. In the control, 1 GiB of the limit remains.
"""

import signal
import struct
import subprocess
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB
from harness.formats import write_state_file
from harness.programs import wait_until

USED_BYTES = 101 << 30
TIMEOUT_EXIT_STATUS = 124


@pytest.mark.slow
def test_leave_ends_at_exhausted_limit(directory):
    cluster = FirewalledCluster(directory)
    node = [cluster.add_node() for _ in range(8)][-1]
    cluster.wait_until_active()
    cluster.upload_file(8 * MIB)
    cluster.wait_for_copies()
    node.stop_process(signal.SIGTERM)
    count = struct.pack(">QQ", int(time.time()), USED_BYTES)
    write_state_file(node.data_directory / "state/traffic", count)
    node.start_process(monthly_traffic_limit="102G" if IS_CONTROL else "100G")
    wait_until(node.get_status, 30, "the node has a status")
    command = ["timeout", "150", *node.build_command("leave")]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert_no_bug(
        result.returncode == TIMEOUT_EXIT_STATUS
        or (result.returncode != 0 and "monthly_traffic_limit" not in result.stderr),
        f"leave exited with {result.returncode}: {result.stdout} {result.stderr}",
    )
    subprocess.run([*command, "--cancel"], check=True)
