"""`reverse --amount` works right after a start of the ledger while some nodes are silent.

In the control, no node is paused.
"""

import signal
import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


@pytest.mark.slow
def test_checked_reversal_needs_no_census(stack, directory, paused_count=12):
    network = start_network(stack, directory, 12)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "first"))
    network.run_command("deposit", client.get_account(), 500, "--reference", "bank-1")
    time.sleep(10)
    network.stop_ledgers()
    for node in [] if IS_CONTROL else network.nodes[-paused_count:]:
        node._process.send_signal(signal.SIGSTOP)
        stack.callback(node._process.send_signal, signal.SIGCONT)
    network.start_ledgers()
    start_time = time.monotonic()
    outcome = network.try_command("reverse", "--reference", "bank-1", "--amount", 500)
    assert_no_bug(outcome.exit_status, f"{time.monotonic() - start_time:.0f} s: {outcome.output}")
