"""A payout that is recorded but never exported must not go unnoticed.

The answer to `payout --reference january` is lost after the ledger has recorded it. The treasurer
runs the next payout under another reference. Either the failure must say that the payout may be
recorded, or the next payout must name it, or the exports must cover all that was debited.
In the control the answer arrives.
"""

import re

from harness.devnet import Client
from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until

PRICE = 10**6
UNKNOWN_OUTCOME_PATTERN = r"unknown|unconfirmed|\bmay\b|\bmight\b|same (--)?reference"


def test_unexported_payout_is_reported(stack, directory):
    network = FaultNetwork(directory, stack, price_floor=PRICE, price_ceiling=10 * PRICE, epoch_s=3)
    network.start_proxied_ledger("--audit-interval", "0.1s")
    network.add_nodes(7, "--positions", 16)
    network.create_client("payer", BALANCE).run_command("put", write_random_file(directory / "a"))
    volunteer = Client(directory / "operator0")
    wait_until(volunteer.get_balance, 120, "the volunteer has earnings")

    if not IS_CONTROL:
        network.proxy.hold_replies = lambda: bool(network.query_database("SELECT 1 FROM payouts"))
    first = network.try_command("payout", "--reference", "january", "--timeout", "10s")
    network.proxy.hold_replies = lambda: False
    require_condition(IS_CONTROL or first.exit_status != 0, "the first payout fails")
    wait_until(volunteer.get_balance, 120, "the volunteer has new earnings")
    second = network.try_command("payout", "--reference", "february")

    debited_amount = network.query_database("SELECT sum(total_amount) FROM payouts")[0][0]
    exported_amount = sum(
        int(line.split(",")[1])
        for path in network.ledger_directory.glob("payouts/*.csv")
        for line in path.read_text().splitlines()[1:]
    )
    is_reported = "january" in f"{second.output}{second.stderr}" or re.search(
        UNKNOWN_OUTCOME_PATTERN, f"{first.output}{first.stderr}"
    )
    assert_no_bug(
        exported_amount < debited_amount and not is_reported,
        f"the volunteers were debited {debited_amount} units, and the exports have "
        f"{exported_amount}; the second payout has status {second.exit_status}; the first printed "
        f"{first.output}",
    )
