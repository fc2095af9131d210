"""Regression: some single flipped bits in chunks/index.sqlite stop the node instead of causing a
rebuild.

In the control the flipped bit is in the file's magic string, which causes a rebuild.
"""

import shutil
import signal

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.programs import wait_until


def test_corrupt_index_is_rebuilt_at_start(directory):
    cluster = Cluster(directory)
    *_, node = [cluster.add_node() for _ in range(5)]
    cluster.wait_until_active()
    cluster.upload_file(3000)
    cluster.wait_for_copies(5)
    node.stop_process(signal.SIGTERM)
    shutil.copytree(node.data_directory, directory / "intact")
    content = (directory / "intact/chunks/index.sqlite").read_bytes()
    offsets = {
        "write version": 18,
        "schema format": 47,
        "column name": content.index(b"payment_unix"),
    }
    failures = []
    for field, offset in ({"magic string": 0} if IS_CONTROL else offsets).items():
        shutil.rmtree(node.data_directory)
        shutil.copytree(directory / "intact", node.data_directory)
        damaged = bytearray(content)
        damaged[offset] ^= 1
        (node.data_directory / "chunks/index.sqlite").write_bytes(damaged)
        node.start_process()
        wait_until(
            lambda: not node.is_running() or node.get_status(), 60, "the node starts or exits", 0.5
        )
        if not node.is_running():
            log_message(f"{field}: {node.log_path.read_text().splitlines()[-1]}")
            failures.append(field)
        node.stop_process()
    assert_no_bug(failures, f"a flipped bit in these fields stops the start: {failures}")
