"""A copy that was safe to erase keeps its name when its card later returns wrong bytes.

The verdict was for the card's parent directory. In the control, it was for the card itself.
"""

import subprocess

from harness.drive_image import mount_image
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file


def test_verified_card_keeps_its_name(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    drive = stack.enter_context(mount_image(directory / "drive", "ext4"))
    clip = write_random_file(drive.mount_point / "Day01/A001/clip.mov", 100_000)
    drive.remount()
    card_arguments = ("put", clip.parent, "--into", "Film/Day01", "--verify")
    day_arguments = ("put", clip.parents[1], "--into", "Film", "--verify")
    output = client.run_command(*(card_arguments if IS_CONTROL else day_arguments))
    require_condition(output["safe_to_erase"], "the intact card is safe to erase")

    # The page cache keeps the intact content until the next verification.
    expected = clip.read_bytes()
    drive.damage_content(expected[:64])
    paths = [client.try_command(*card_arguments).output["path"]]
    drive.remount()
    paths.append(client.try_command(*card_arguments).output["path"])

    actual = subprocess.check_output(client.build_command("cat", "Film/Day01/A001/clip.mov"))
    assert_no_bug(
        actual != expected, f"the verified copy is '{paths[0]}', and the damaged one '{paths[1]}'"
    )
