"""A verdict that has waited for the ledger covers a take that was rewritten during that wait.

The card has exFAT, and the take keeps its size and time. A paused node holds `verify` until the
ledger is stopped. In the control, the take is rewritten during the wait for that node.
"""

import os
import signal
import time

import pytest

from harness.cards import invert_byte
from harness.drive_image import mount_image
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file

TAKE_SIZE = 6 * MIB
RECORDER_TIME = (10**9, 10**9)


def edit_take(card, take):
    invert_byte(take, TAKE_SIZE // 4 + 100_000)
    os.utime(take, RECORDER_TIME)
    card.remount()


@pytest.mark.slow
def test_verdict_rereads_card_after_ledger_outage(stack, directory):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    card = stack.enter_context(mount_image(directory / "A", "exfat"))
    take = write_random_file(card.mount_point / "TAKE.wav", TAKE_SIZE)
    os.utime(take, RECORDER_TIME)
    card.remount()
    client.run_command("put", card.mount_point, "--name", "A", "--verify")
    network.nodes[0].send_signal(signal.SIGSTOP)
    arguments = ("A", "--source", card.mount_point, "--retry-for", "2m")
    process = network.start_command(client, "verify", *arguments)
    time.sleep(6)
    network.stop_ledgers()
    if IS_CONTROL:
        edit_take(card, take)
    network.nodes[0].send_signal(signal.SIGCONT)
    time.sleep(15)
    if not IS_CONTROL:
        require_condition(process.poll() is None, "verify waits for the ledger")
        edit_take(card, take)
    network.start_ledgers()
    outcome = network.wait_for_outcome(process)
    is_safe = outcome.output.get("safe_to_erase")
    assert_no_bug(is_safe, f"{describe_outcome(outcome)}, safe_to_erase={is_safe}")
