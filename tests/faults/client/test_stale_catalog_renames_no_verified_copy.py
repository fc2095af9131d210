"""A copy that a concurrent `put --verify` has declared safe to erase keeps its name.

The first command is paused during its verification, as by a slow card, which then returns wrong
bytes. Meanwhile an intact clone of the card is verified. In the control, the card stays intact.
"""

import shutil
import signal

from harness.drive_image import mount_image
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


def test_stale_catalog_renames_no_verified_copy(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    drive = stack.enter_context(mount_image(directory / "drive", "ext4"))
    clip = write_random_file(drive.mount_point / "A001/clip.mov", 8 * MIB)
    other_card = write_random_file(directory / "B001/clip.mov", 100).parent
    drive.remount()
    clone = shutil.copytree(clip.parent, directory / "clone/A001")
    # The page cache keeps the intact content until the verification.
    if not IS_CONTROL:
        drive.damage_content(clip.read_bytes()[:64])

    options = ("--into", "Film", "--verify")
    process = network.start_command(client, "put", clip.parent, other_card, *options)
    while b"verifying source 1" not in network.read_stderr(process):
        require_condition(process.poll() is None, "the first put reaches its verification")
    process.send_signal(signal.SIGSTOP)
    output = client.run_command("put", clone, *options)
    require_condition(output["safe_to_erase"] and output["path"] == "A001", "A001 is verified")
    process.send_signal(signal.SIGCONT)
    path = network.wait_for_outcome(process).output["sources"][0]["path"]

    outcome = client.try_command("get", "Film/A001", directory / "copy")
    assert_no_bug(outcome.exit_status != 0, f"the verified copy has the path '{path}'")
