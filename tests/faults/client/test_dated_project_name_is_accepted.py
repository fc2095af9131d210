"""`put --into` creates a project whose name ends with @ and a date, if no upload has its prefix.

In the control, the date has dashes.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_dated_project_name_is_accepted(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", BALANCE)
    name = "Shoot@2027-01-08" if IS_CONTROL else "Shoot@20270108"
    outcome = client.try_command("put", write_random_file(directory / "clip.mov"), "--into", name)
    assert_no_bug(outcome.exit_status != 0, f"put --into {name}: {describe_outcome(outcome)}")
