"""`put` does not need the home's copy of the recovery kit.

recovery-kit.txt is a symbolic link to a drive that is unplugged. In the control, it is plugged in.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_put_succeeds_with_unreadable_kit(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    (drive := directory / "drive").mkdir()
    kit = client.home / "recovery-kit.txt"
    kit.symlink_to(kit.rename(drive / kit.name))
    if not IS_CONTROL:
        drive.rename(directory / "unplugged")
    outcome = client.try_command("put", write_random_file(directory / "clip.mov"))
    states = [entry["state"] for entry in client.run_command("ls")["entries"]]
    assert_no_bug(outcome.exit_status != 0, f"put: {describe_outcome(outcome)}; ls: {states}")
