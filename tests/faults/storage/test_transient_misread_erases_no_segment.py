"""Regression: after a transient fault of its reads, a node erases the intact records of the whole
segment.

During one `get`, reads of the only holder's segment return no bytes. The file itself is unchanged.
The node restarts later, and a client reads another upload. In the control no read fails.
"""

import shutil
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.cluster_node import scan_segments
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB


def test_transient_misread_erases_no_segment(directory):
    cluster = Cluster(directory)
    *other_nodes, holder = [cluster.add_node() for _ in range(5)]
    cluster.wait_until_active()
    small_link, large_link = (cluster.upload_file(size * MIB)["link"] for size in (3, 24))
    addresses = cluster.wait_for_copies(5)
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    injection = [] if IS_CONTROL else ["-e", "inject=pread64:retval=0"]
    tracer = subprocess.Popen(
        ["strace", "-fqq", "-o", "/dev/null", "-P", segment_path, "-p", str(holder.pid), *injection]
    )
    time.sleep(2)
    for node in other_nodes:
        node.stop_process()
    cluster.try_client_command("get", small_link, directory / "small", "--retry-for", "0s")
    tracer.terminate()
    tracer.wait()
    time.sleep(12)  # The node updates its index every 10 s.

    holder.stop_process(signal.SIGTERM)
    holder.start_process()
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start_process()
    time.sleep(10)
    erased_count = len(addresses - scan_segments(holder))
    outcome = cluster.try_client_command(
        "get", large_link, directory / "large", "--retry-for", "5s"
    )
    assert_no_bug(
        erased_count > 0 or outcome.exit_status != 0,
        f"the node erased {erased_count} of {len(addresses)} intact last copies; "
        f"get: {describe_outcome(outcome)}",
    )
