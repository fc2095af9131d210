"""Regression: under `ulimit -f`, SIGXFSZ ended `get` without a message or JSON.

In the control, the limit exceeds the size of the file.
"""

import subprocess

from harness.cluster import Cluster
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB


def test_get_reports_file_size_limit(directory):
    cluster = Cluster(directory)
    for _ in range(5):
        cluster.add_node()
    cluster.wait_until_active()
    link = cluster.upload_file(8 * MIB)["link"]

    command = Client(directory / "home").build_command("get", link, directory / "copy")
    limit = (16 if IS_CONTROL else 4) * MIB
    process = subprocess.run(
        ["prlimit", f"--fsize={limit}", *command], capture_output=True, text=True, timeout=60
    )
    is_reported = process.returncode > 0 and "File too large" in process.stderr
    assert_no_bug(
        process.returncode != 0 if IS_CONTROL else not is_reported,
        f"get ended with status {process.returncode}: {process.stderr}",
    )
