"""Regression: reads that fill the sources' `upload_limit` make a healthy node deactivate all its
positions.

Its background fetches get no turn and time out, and it takes that for a fault of its own link.
The fetches refill the standby copies of one failed node. The control omits the readers.
"""

import subprocess
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB

READER_COUNT = 5
OBSERVATION_DURATION_S = 480


@pytest.mark.slow
def test_busy_sources_deactivate_no_healthy_node(directory):
    cluster = FirewalledCluster(directory, standby_refill_delay_s=10)
    holders = [cluster.add_node() for _ in range(8)]
    cluster.wait_until_active()
    link = cluster.create_client("client").run_command("put", cluster.create_file(48 * MIB))["link"]
    cluster.wait_for_copies()
    for node in holders:
        node.stop()
        node.start_process(upload_limit="64K")
    cluster.wait_until_active()
    for index in range(0 if IS_CONTROL else READER_COUNT):
        command = cluster.create_client(f"reader-{index}").build_command("cat", link)
        subprocess.Popen(
            ["sh", "-c", 'while :; do "$@"; done', "sh", *command],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    time.sleep(15)
    holders[-1].stop_process()

    deadline, descriptions = time.monotonic() + OBSERVATION_DURATION_S, []
    while not descriptions and time.monotonic() < deadline:
        time.sleep(2)
        statuses = [node.describe_status() for node in cluster.list_running_nodes()]
        descriptions = [status for status in statuses if "all downloads" in status]
    assert_no_bug(descriptions, f"deactivated nodes: {descriptions}")
