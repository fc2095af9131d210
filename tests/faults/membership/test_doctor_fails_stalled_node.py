"""`larkspur-node doctor` fails for a node that stays syncing because all its downloads stall.

A firewall rule drops the node's large inbound packets. The control leaves that rule out.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster, run_nft
from harness.footage import MIB, write_random_file

STALL_DURATION_S = 60


@pytest.mark.slow
def test_doctor_fails_stalled_node(directory):
    cluster = FirewalledCluster(directory)
    for _ in range(5):
        cluster.add_node()
    cluster.wait_until_active()
    clip = write_random_file(directory / "clip", 20 * MIB)
    cluster.create_client("client").run_command("put", clip)
    if not IS_CONTROL:
        run_nft("add rule inet faults input ip daddr 10.77.6.1 meta length > 4000 drop")
    joiner = cluster.add_node()
    time.sleep(STALL_DURATION_S)
    doctor = joiner.try_command("doctor")
    syncing_count = joiner.get_status()["syncing_position_count"]
    assert_no_bug(
        doctor.exit_status == 0 and syncing_count > 0,
        f"{syncing_count} positions are syncing; doctor: {doctor.output['checks']}",
    )
