"""C21, C22: `get --mhl` confirms its own history of two names with the same normalized form.

In the control, the normalized forms differ.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_clips


def test_mhl_distinguishes_equivalent_names(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", BALANCE)
    names = ("caf\u00e9.mov", "cafe\u0300.mov" if IS_CONTROL else "cafe\u0301.mov")
    client.run_command("put", write_clips(directory / "card", *names), "--verify")
    client.run_command("get", "card", directory / "copy", "--mhl")
    update = client.try_command("get", "card", directory / "copy", "--mhl", "--update")
    upload = client.try_command("put", directory / "copy", "--verify")
    assert_no_bug(
        update.exit_status or upload.exit_status,
        f"get --update: {describe_outcome(update)}; put --verify: {describe_outcome(upload)}",
    )
