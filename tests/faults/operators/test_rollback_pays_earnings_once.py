"""After a rollback of the ledger's directory, the same earnings are not paid out twice.

In the control, the ledger restarts on its current directory.
"""

import shutil
import time

from harness.devnet import Client
from harness.earnings import start_earning_network, stop_epochs
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.programs import wait_until


def test_rollback_pays_earnings_once(stack, directory):
    network = start_earning_network(stack, directory)
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "first"))
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    stop_epochs(network)
    earnings = volunteer.get_balance()
    network.stop_ledgers()
    shutil.copytree(network.ledger_directory, directory / "snapshot")
    network.start_ledgers()
    first_items = network.run_command("payout", "--reference", "january")["items"]
    payer.run_command("put", write_random_file(directory / "second"))
    network.stop_ledgers()
    if not IS_CONTROL:
        shutil.rmtree(network.ledger_directory)
        shutil.copytree(directory / "snapshot", network.ledger_directory)
    network.start_ledgers()
    time.sleep(15)
    is_pending = network.run_command("status")["is_restore_pending"]
    second = network.try_command("payout", "--reference", "february")
    total = sum(item["amount"] for item in first_items + second.output.get("items", []))
    assert_no_bug(
        total > earnings,
        f"{earnings} earned, {total} paid out; second payout: {describe_outcome(second)}; "
        f"is_restore_pending={is_pending}; check: {describe_outcome(network.try_command('check'))}",
    )
