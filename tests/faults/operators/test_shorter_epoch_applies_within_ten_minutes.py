"""A ledger that has just closed an epoch must adopt a published `epoch_s` within 10 minutes."""

import time

import pytest

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger_clock import set_clock_offset, start_ledger_with_clock
from harness.programs import wait_until

ADOPTION_TIMEOUT_S = 630


@pytest.mark.slow
def test_shorter_epoch_applies_within_ten_minutes(stack, directory):
    network = start_network(stack, directory, node_count=3)

    def count_epochs():
        return network.query_database("SELECT count(*) FROM epochs")[0][0]

    # A start on the next day closes the first epoch, as the running ledger does once a day.
    wait_until(count_epochs, 60, "the first epoch starts")
    start_ledger_with_clock(network)
    set_clock_offset(network, "+25h")
    initial_count = count_epochs()
    network.ledgers[0].stop()
    network.ledgers[0].start()
    wait_until(lambda: count_epochs() > initial_count, 60, "the first epoch ends")
    time.sleep(2)

    network.run_command("publish", "--param", "epoch_s=10")
    if IS_CONTROL:
        network.ledgers[0].stop()
        network.ledgers[0].start()
    published_count, deadline = count_epochs(), time.monotonic() + ADOPTION_TIMEOUT_S
    while count_epochs() == published_count and time.monotonic() < deadline:
        time.sleep(1)
    assert_no_bug(
        count_epochs() == published_count,
        f"{count_epochs() - published_count} epochs of 10 s ended within {ADOPTION_TIMEOUT_S} s",
    )
