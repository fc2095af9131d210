"""Regression: an upload of small chunks makes a node with a download limit reset its peers' probes.

Inline payloads do not wait for `download_limit`, so forwarded copies start the request throttle and
use up the allowance of the coordinators' subnets. The node then closes their new connections, which
they count as refusals. Each node has its own subnet. The control omits the limit.
"""

import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import write_random_file
from harness.selected_chunks import find_anchor_name

CHUNK_COUNT = 2000
CHUNK_SIZE = 4000
OBSERVATION_DURATION_S = 20


@pytest.mark.slow
def test_throttle_evicts_no_limited_node(directory):
    cluster = FirewalledCluster(directory)
    limited_settings = {} if IS_CONTROL else {"download_limit": "64K"}
    for settings in [{}] * 5 + [limited_settings] * 2:
        cluster.add_node(**settings)
    cluster.wait_until_active()
    source = directory / "source"
    for index in range(CHUNK_COUNT):
        write_random_file(source / f"{index:06}" / find_anchor_name(CHUNK_SIZE), CHUNK_SIZE)
    outcome = cluster.create_client("client").try_command("put", source)
    time.sleep(OBSERVATION_DURATION_S)
    lines = [line for node in cluster.nodes for line in node.log_path.read_text().splitlines()]
    evictions = [line for line in lines if "evicting peer" in line]
    assert_no_bug(
        evictions,
        f"put ended with {describe_outcome(outcome)}, and live nodes were evicted "
        f"{len(evictions)} times; {cluster.nodes[-1].describe_status()}; {evictions[:1]}",
    )
