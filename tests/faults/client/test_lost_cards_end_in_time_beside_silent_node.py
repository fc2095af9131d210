"""`put --update` of lost cards ends within 9 times its `--retry-for`, also if a node is silent.

All chunks of data and parity of the cards are lost, and each card has two of its four clips left.
One of seven nodes is paused just before. In the control, all run.
"""

import signal
import subprocess
import time
from contextlib import suppress

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB, write_random_file
from harness.formats import corrupt_all_copies, execute_sql

NODE_COUNT = 7
RETRY_DURATION_S = 10
MAX_DURATION_S = 9 * RETRY_DURATION_S


@pytest.mark.slow
def test_lost_cards_end_in_time_beside_silent_node(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)
    owner = network.create_client("owner", BALANCE)
    cards = [directory / f"A00{index}" for index in range(4)]
    for card in cards:
        clips = [write_random_file(card / f"{index}.mov", MIB) for index in range(4)]
        owner.run_command("put", card, "--into", "Film")
        for clip in clips[2:]:
            clip.unlink()
    time.sleep(10)  # The standbys get their copies.
    query = "SELECT address FROM saved_chunks WHERE size >= 600000"
    addresses = [address for (address,) in execute_sql(owner.home / "state.sqlite", query)]
    corrupt_all_copies(directory, addresses)
    if not IS_CONTROL:
        network.nodes[-1].send_signal(signal.SIGSTOP)

    options = ("--into=Film", "--update", "--verify", f"--retry-for={RETRY_DURATION_S}s")
    start_time = time.monotonic()
    process = network.start_command(owner, "put", *cards, *options)
    with suppress(subprocess.TimeoutExpired):
        process.wait(2 * MAX_DURATION_S)
    duration_s = time.monotonic() - start_time
    for line in network.read_stderr(process).decode().splitlines():
        log_message(line[:150])
    assert_no_bug(
        duration_s > MAX_DURATION_S or process.returncode != 75,
        f"status {process.returncode} after {duration_s:.0f} s",
    )
