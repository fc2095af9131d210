"""`find` does not report success without a match for a file that is saved.

In the control, the ledger stays up.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_stale_find_reports_no_false_absence(stack, directory):
    network = start_network(stack, directory)
    desktop = network.create_client("desktop", BALANCE)
    desktop.run_command("put", write_random_file(directory / "first.mov"))
    laptop, _ = network.recover_client("laptop", network.copy_recovery_kit(desktop))
    laptop.run_command("put", write_random_file(directory / "second.mov"))
    if not IS_CONTROL:
        network.stop_ledgers()
    outcome = desktop.try_command("find", "second.mov")
    is_found = "second.mov" in str(outcome.output)
    assert_no_bug(
        outcome.exit_status == 0 and not is_found,
        f"find: {describe_outcome(outcome)}, found: {is_found}, "
        f"is_synchronized={outcome.output.get('is_synchronized')}, warning: "
        f"{'may be missing' in outcome.stderr}",
    )
