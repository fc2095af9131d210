"""A resumed `put` that cannot store its chunks must end after --retry-for.

One computer is interrupted while the ledger is down. A second one pays for the same clip, and is
interrupted too. The first one resumes while the nodes are full.
"""

import os
import subprocess
import time

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.formats import execute_sql
from harness.programs import wait_until

RETRY_DURATION_S = 10
MAX_DURATION_S = 12 * RETRY_DURATION_S


def interrupt_put_during_payment(network, client, content):
    """Standard input lets the outage begin between the connection and the first payment."""
    process = network.start_command(client, "put", "-", "--unchecked-stdin", stdin=subprocess.PIPE)
    time.sleep(3)
    network.stop_ledgers()
    process.stdin.write(content)
    process.stdin.close()
    query = "SELECT address FROM unanswered_payments"
    wait_until(lambda: execute_sql(client.home / "state.sqlite", query), 30, "a payment is sent")
    time.sleep(1)
    process.terminate()
    process.wait()
    network.start_ledgers()


def test_resumed_put_of_chunks_paid_elsewhere_ends(stack, directory):
    network = start_network(stack, directory)
    first = network.create_client("first", BALANCE)
    second, _ = network.recover_client("second", network.copy_recovery_kit(first))
    clip = directory / "clip.mov"
    clip.write_bytes(os.urandom(4 * MIB))
    if not IS_CONTROL:
        interrupt_put_during_payment(network, first, clip.read_bytes())
    require_condition(network.count_payments() == 0, "the first computer has paid nothing")

    process = network.start_command(second, "put", clip, "--bwlimit", "64K")
    wait_until(lambda: network.count_payments() >= 7, 60, "the second computer has paid")
    process.kill()
    network.set_min_free_space("1000T")

    start_time = time.monotonic()
    process = network.start_command(first, "put", clip, "--retry-for", RETRY_DURATION_S)
    try:
        outcome = network.wait_for_outcome(process, MAX_DURATION_S)
    except subprocess.TimeoutExpired:
        outcome = None
    elapsed_s = time.monotonic() - start_time

    require_condition(outcome is None or outcome.exit_status != 0, "the nodes are full")
    last_line = network.read_stderr(process).decode(errors="replace").strip().rpartition("\n")[2]
    assert_no_bug(
        outcome is None,
        f"with --retry-for {RETRY_DURATION_S}, `put` "
        f"{'had ' + describe_outcome(outcome) if outcome else 'still ran'} after "
        f"{elapsed_s:.0f} s: "
        f"{last_line}",
    )
