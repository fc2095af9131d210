"""`key rotate --kit-copy` does not disable a drive's kit while that drive is not mounted.

The mount point is in fstab. In the control, the drive is mounted during the rotation.
"""

import shutil
import subprocess

from harness.drive_image import mount_image
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


def test_kit_copy_refuses_unmounted_drive(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    drive = stack.enter_context(mount_image(directory / "drive", "ext4"))
    (directory / "fstab").write_text(f"LABEL=USB {drive.mount_point} ext4 noauto 0 0\n")
    subprocess.run(["mount", "--bind", directory / "fstab", "/etc/fstab"], check=True)
    kit = shutil.copy(client.home / "recovery-kit.txt", drive.mount_point)
    if not IS_CONTROL:
        subprocess.run(["umount", drive.mount_point], check=True)
    rotation = client.try_command("key", "rotate", "--kit-copy", drive.mount_point)
    if not IS_CONTROL:
        subprocess.run(list(map(str, drive.mount_command)), check=True)

    _, recovery = network.recover_client("recovered", kit)
    assert_no_bug(
        recovery.exit_status != 0,
        f"key rotate: {describe_outcome(rotation)}; the drive's kit: {describe_outcome(recovery)}",
    )
