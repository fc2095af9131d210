"""A pin that succeeds while the cache's drive is unmounted must still play offline later.

The cache is `ssd/larkspur`, as in the guide, and the mount point `ssd` stays when its drive is
absent. A refusal of the second pin is correct too. In the control, the drive stays mounted.
"""

import subprocess

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_clips
from harness.mount import mount_link


def test_pin_writes_nothing_below_empty_mount_point(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    source = write_clips(directory / "Harbour", "first.mov", "second.mov", size=3 * MIB)
    client.run_command("put", source)
    drive, mount_point, view = (directory / name for name in ("drive", "ssd", "view"))
    for path in (drive, mount_point, view):
        path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "drive", drive], check=True)
    mount_command = ["mount", "--bind", drive, mount_point]
    subprocess.run(mount_command, check=True)
    client.run_command("pin", "Harbour/first.mov", "--cache-dir", mount_point / "larkspur")

    if not IS_CONTROL:
        subprocess.run(["umount", mount_point], check=True)
    pinned = client.try_command("pin", "Harbour/second.mov")
    if pinned.exit_status != 0:
        return
    if not IS_CONTROL:
        subprocess.run(mount_command, check=True)

    network.stop_nodes()
    network.stop_ledgers()
    states = {pin["name"]: pin["is_complete"] for pin in client.run_command("pin")["pins"]}
    with mount_link(client, "Harbour", view, "--retry-for", "3s"):
        try:
            is_playable = (view / "second.mov").read_bytes() == (source / "second.mov").read_bytes()
        except OSError:
            is_playable = False
    assert_no_bug(
        not is_playable,
        f"the second pin ended with {describe_outcome(pinned)}; complete pins: {states}; "
        f"second.mov plays offline with the drive mounted: {is_playable}",
    )
