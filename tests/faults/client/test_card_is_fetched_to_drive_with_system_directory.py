"""Regression: `get --mhl` of a card to a drive that has only `System Volume Information` always
fails.

In the control, the card has no such directory.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file

VOLUME_FILE = "System Volume Information/IndexerVolumeGuid"


def test_card_is_fetched_to_drive_with_system_directory(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    write_random_file(directory / "A001/a1.mov")
    if not IS_CONTROL:
        write_random_file(directory / "A001" / VOLUME_FILE, 76)
    write_random_file(directory / "drive" / VOLUME_FILE, 76)
    devnet.client.run_command("put", directory / "A001")
    outcome = devnet.client.try_command("get", "A001", directory / "drive", "--mhl")
    assert_no_bug(
        outcome.exit_status != 0,
        f"exit status {outcome.exit_status}, error {outcome.get_error_code()}, "
        f"ascmhl exists: {(directory / 'drive/ascmhl').exists()}",
    )
