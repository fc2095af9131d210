"""Regression: `doctor` fails with "no chunks arrive" for a joiner whose chunks arrive at its
`download_limit`.

Two joiners have limits of 64K and 200K, or 1M in the control. The bug does not show in every run.
"""

import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB


@pytest.mark.slow
def test_doctor_passes_slow_joiner(directory):
    cluster = Cluster(directory)
    for _ in range(5):
        cluster.add_node()
    cluster.wait_until_active()
    cluster.upload_file(80 * MIB)
    cluster.wait_for_copies(5)
    limits = ("1M", "1M") if IS_CONTROL else ("64K", "200K")
    joiners = [cluster.add_node(download_limit=limit) for limit in limits]
    sizes_by_index = {node.index: [] for node in joiners}  # Stored MiB at consecutive failures.
    for _ in range(40):
        time.sleep(5)
        for node in joiners:
            sizes = sizes_by_index[node.index]
            outcome = node.try_command("doctor")
            if "no chunks arrive" in str(outcome):
                sizes.append(node.get_status()["stored_bytes"] // MIB)
            else:
                sizes.clear()
            assert_no_bug(
                len(set(sizes)) > 1,
                f"doctor: status {outcome.exit_status}; stored MiB while no chunks arrive: {sizes}",
            )
