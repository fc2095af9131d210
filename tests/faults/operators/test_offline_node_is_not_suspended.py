"""Regression: a node that only the ledger cannot reach is listed as offline, and is suspended
although it holds all its chunks. In the control the node is stopped for the same time.
"""

import subprocess
import time
from urllib.parse import urlsplit

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network

GRACE_PERIOD_S = 20
OBSERVATION_S = 120


@pytest.mark.slow
def test_offline_node_is_not_suspended(directory):
    with create_ledger_network(directory, epoch_s=2) as network:
        network.start_ledgers("--audit-interval", "0.1s", "--suspend-after", GRACE_PERIOD_S)
        network.add_nodes(10)
        client = network.create_client("client", 10**9)
        client.run_command("put", write_random_file(directory / "clip", 12 << 20))
        if IS_CONTROL:
            network.nodes[-1].kill()
        else:
            source = network.endpoints[0].split(":")[0]
            destination = urlsplit(network.get_status_url(9)).hostname
            rules = f"""add table ip test
                add chain ip test input {{ type filter hook input priority 0; }}
                add rule ip test input ip saddr {source} ip daddr {destination} drop\n"""
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        states: list[str] = []
        deadline = time.monotonic() + OBSERVATION_S
        while "suspended" not in states and time.monotonic() < deadline:
            time.sleep(2)
            rows = network.run_command("nodes")["nodes"]
            states += [row["state"] for row in rows if row["node_id"] == network.node_ids[-1]]
        assert_no_bug("suspended" in states, f"the node's states: {list(dict.fromkeys(states))}")
