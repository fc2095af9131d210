"""A deposit that has taken effect is not reported as refused.

The ledger commits a treasurer's deposit, and the connection breaks before the answer. The
administrator removes that key before the retry. In the control the key is not removed.
"""

import json
import re
import signal
import subprocess

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.programs import build_command, wait_until

AMOUNT = 5000
UNKNOWN_OUTCOME_PATTERN = r"unknown|unconfirmed|\bmay\b|\bmight\b|same (--)?reference"


def test_refused_retry_reports_unknown_outcome(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    client = network.create_client("client")
    key_directory = directory / "treasurer"
    network.run_command("admin", "add", "maria", "--role", "treasurer", "--output", key_directory)

    def has_deposit():
        return bool(network.query_database("SELECT 1 FROM journal WHERE kind = 'deposit'"))

    network.proxy.hold_replies = has_deposit
    arguments = ("deposit", client.get_account(), AMOUNT, "--reference", "bank-1", "--json")
    command = build_command("larkspur-ledger", "--dir", key_directory, *arguments)
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    stack.callback(process.kill)
    wait_until(has_deposit, 60, "the ledger has committed the deposit")
    process.send_signal(signal.SIGSTOP)
    network.proxy.close_connections()
    network.proxy.hold_replies = lambda: False
    if not IS_CONTROL:
        network.run_command("admin", "remove", "maria")
    process.send_signal(signal.SIGCONT)
    output = json.loads(process.communicate(timeout=120)[0])

    require_condition(client.get_balance() == AMOUNT, "the deposit is credited once")
    assert_no_bug(
        process.returncode != 0 and not re.search(UNKNOWN_OUTCOME_PATTERN, str(output)),
        f"the deposit is credited, and its command has status {process.returncode}: {output}",
    )
