"""A `payout` beside a `publish` debits the volunteers, and exits with 1 without an export.

In the control, the two commands run one after the other.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.devnet import Client
from harness.earnings import start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.programs import wait_until

DURATION_S = 45
PUBLISH_COUNT = 6


def test_payout_succeeds_beside_publish(stack, directory):
    network = start_earning_network(stack, directory)
    network.create_client("payer", 10**12).run_command("put", write_random_file(directory / "clip"))
    volunteer = Client(directory / "operator0")

    def publish_changes(first_value):
        for value in range(first_value, first_value + PUBLISH_COUNT):
            network.try_command("publish", "--param", f"standby_refill_delay_s={value}")

    deadline, index = time.monotonic() + DURATION_S, 0
    while time.monotonic() < deadline:
        index += 1
        wait_until(volunteer.get_balance, 120, "the volunteer has earnings")
        payout_count = len(network.query_database("SELECT 1 FROM payouts"))
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            executor.submit(publish_changes, 3600 + PUBLISH_COUNT * index)
            future = executor.submit(network.try_command, "payout", "--reference", f"run-{index}")
        outcome = future.result()
        is_recorded = len(network.query_database("SELECT 1 FROM payouts")) > payout_count
        if outcome.exit_status not in (0, 75) and is_recorded:
            assert_no_bug(
                True,
                f"payout {index} is recorded, but {describe_outcome(outcome)}: {outcome.output}",
            )
        if outcome.exit_status != 0:
            network.run_command("payout", "--reference", f"run-{index}")
    assert_no_bug(False, f"{index} payouts have succeeded")
