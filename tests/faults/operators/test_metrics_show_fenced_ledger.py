"""`status --metrics` tells a ledger that serves no account from a healthy one."""

import subprocess

from harness.earnings import start_ledger_copy
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import build_command, wait_until

# These change without any fault.
VOLATILE_WORDS = ("unix_time", "bytes", "days_until", "handing_off")


def fetch_metrics(network):
    command = build_command(
        "larkspur-ledger", "--dir", network.ledger_directory, "status", "--metrics"
    )
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    return {line for line in lines if not any(word in line for word in VOLATILE_WORDS)}


def test_metrics_show_fenced_ledger(stack, directory):
    network = start_network(stack, directory)
    network.create_client("client", BALANCE)
    network.wait_for_replicas()
    wait_until(lambda: network.run_command("status")["reachable_node_count"] == 7, 60, "a census")
    healthy_metrics = fetch_metrics(network)

    if IS_CONTROL:
        for replica in network.log_replicas.daemons[1:]:
            replica.kill()
    else:
        start_ledger_copy(stack, network)

    def find_faulty_state():
        network.try_command("accounts", "--timeout", "5s")
        state = network.run_command("status")["log_state"]
        return state if state in ("fenced", "no_quorum") else None

    state = wait_until(find_faulty_state, 60, "the ledger stops writing")
    differences = sorted(fetch_metrics(network) ^ healthy_metrics)
    assert_no_bug(not differences, f"log_state is {state}; the metrics differ in {differences}")
