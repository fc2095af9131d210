"""A node that stops while its disk is busy for seconds keeps its count of the traffic.

In the control, the disk is not frozen.
"""

import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.faulty_disk import mount_small_disk
from harness.programs import wait_until

STALL_DURATION_S = 5


def test_stop_on_slow_disk_saves_history(directory, stack):
    cluster = Cluster(directory)
    mount_small_disk(mount_point := directory / "disk")
    stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", mount_point])
    node = cluster.add_node(data_dir=mount_point / "node")
    wait_until(lambda: node.get_status().get("sent_bytes"), 60, "the node has sent bytes")

    if not IS_CONTROL:
        subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    node.process.send_signal(signal.SIGTERM)
    time.sleep(STALL_DURATION_S)
    subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=not IS_CONTROL)
    node.process.wait()
    stop_time_s = int(time.time())
    time.sleep(2)
    node.start_process()
    wait_until(node.get_status, 60, "the node has a status")

    samples = node.fetch_page("/history")["samples"]
    assert_no_bug(
        not any(sample["sent_bytes"] for sample in samples if sample["unix_time_s"] <= stop_time_s),
        f"no sample precedes the stop at {stop_time_s}: {samples}",
    )
