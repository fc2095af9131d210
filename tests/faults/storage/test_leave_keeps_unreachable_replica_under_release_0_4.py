"""`leave` must not release a log replica only because a ledger of 0.4.0 cannot dial it.

The programs of that release are in RELEASE_0_4_BIN. In the control, the replica's port stays open.
"""

import os
import subprocess
import time
from pathlib import Path

import pytest

from harness import ledger
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import build_command, run_json_command

# A node counts as a replica for 120 s after its last append.
OUTAGE_S = 135
NODE_COUNT = 7


def build_mixed_command(program, *arguments):
    command = build_command(program, *arguments)
    if program == "larkspur-ledger":
        command[0] = str(Path(os.environ["RELEASE_0_4_BIN"], program))
    return command


def close_port(endpoint, source_match):
    address, port = endpoint.split(":")
    rule = f"{source_match} ip daddr {address} tcp dport {port} reject with tcp reset"
    script = f"table ip fault {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=script.encode(), check=True)


@pytest.mark.skipif("RELEASE_0_4_BIN" not in os.environ, reason="needs release 0.4.0")
@pytest.mark.slow
@pytest.mark.parametrize("caller", ["all", pytest.param("ledger", marks=pytest.mark.known_bug)])
def test_leave_keeps_unreachable_replica_under_release_0_4(stack, directory, monkeypatch, caller):
    monkeypatch.setattr(ledger, "build_command", build_mixed_command)
    network = start_network(stack, directory, NODE_COUNT, replica_node_count=3, relayed_nodes="off")
    network.wait_for_replicas()
    if not IS_CONTROL:
        endpoints = map(network.get_node_endpoint, range(NODE_COUNT))
        addresses = ", ".join(endpoint.split(":")[0] for endpoint in endpoints)
        source_match = f"ip saddr != {{ {addresses} }}" if caller == "ledger" else ""
        close_port(network.get_node_endpoint(0), source_match)
    time.sleep(OUTAGE_S)

    arguments = ("leave", "--data-dir", network.get_data_directory(0), "--timeout", "40s")
    outcome = run_json_command(build_command("larkspur-node", *arguments))
    assert_no_bug(
        outcome.exit_status == 0,
        f"leave on the first of {network.list_replica_states()}: {describe_outcome(outcome)}",
    )
