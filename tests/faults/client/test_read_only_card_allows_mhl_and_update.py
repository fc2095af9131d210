"""Regression: `get --mhl` and `get --update` fail for a card whose directories have mode 0555.

In the control, they have mode 0755.
"""

from harness.devnet import run_devnet
from harness.drive_image import UnprivilegedClient
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_read_only_card_allows_mhl_and_update(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = UnprivilegedClient(devnet.client.home)
    card = directory / "A001"
    write_random_file(card / "CLIP/a1.mov")
    write_random_file(card / "CLIP/a1.wav")
    for path in (card / "CLIP", card):
        path.chmod(0o755 if IS_CONTROL else 0o555)
    client.run_command("put", card, "--into", "Film/Day01")
    with_mhl = client.try_command("get", "Film/Day01/A001", directory / "copy", "--mhl")
    client.run_command("get", "Film", directory / "edit", "--update", "--include", "*.mov")
    updated = client.try_command(
        "get", "Film", directory / "edit", "--update", "--include", "*.wav"
    )
    has_sound = (directory / "edit/Day01/A001/CLIP/a1.wav").exists()
    assert_no_bug(
        with_mhl.exit_status != 0 or not has_sound,
        f"get --mhl: error {with_mhl.get_error_code()}; "
        f"get --update: error {updated.get_error_code()}, a1.wav added: {has_sound}",
    )
