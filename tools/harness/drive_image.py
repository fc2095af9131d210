"""Real file systems on loop devices, and a client without root's privileges."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.devnet import Client
from harness.footage import MIB
from harness.fuse_drive import can_mount_drive
from harness.programs import run_tool, wait_until

OTHER_USER_ID = 4321
FORMAT_COMMANDS = {
    "exfat": ["mkfs.exfat"],
    "ext4": ["mkfs.ext4", "-q"],
    "ntfs": ["mkfs.ntfs", "--quick", "--force"],
}
# The drive belongs to another user, and everyone may write to it.
MOUNT_COMMANDS = {
    "exfat": ["mount.exfat-fuse", "-o", f"uid={OTHER_USER_ID},umask=0"],
    "ext4": ["mount"],
    "ntfs": ["ntfs-3g", "-o", f"uid={OTHER_USER_ID},umask=0"],
}


class UnprivilegedClient(Client):
    """Keeps the user id, and so the access to the test's files, but obeys all permissions."""

    def build_command(self, *arguments: object) -> list[str]:
        prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
        return [*prefix, *super().build_command(*arguments)]


@dataclass(frozen=True)
class DriveImage:
    mount_point: Path
    image_path: Path
    mount_command: list[object]

    def remount(self) -> None:
        """Makes the driver forget what it has not stored."""
        # wineserver closes a program's files only after its exit.
        command = ["umount", str(self.mount_point)]
        wait_until(lambda: subprocess.run(command).returncode == 0, 10, "the drive is unmounted")
        run_tool(*self.mount_command)

    def damage_content(self, prefix: bytes) -> None:
        """Inverts the first byte of the data that starts with `prefix`, below all caches."""
        with self.image_path.open("r+b") as image:
            image.seek(image.read().index(prefix))
            image.write(bytes([prefix[0] ^ 0xFF]))


def can_mount_image() -> bool:
    return can_mount_drive() and os.access("/dev/loop-control", os.R_OK | os.W_OK)


@contextmanager
def mount_image(directory: Path, file_system: str) -> Iterator[DriveImage]:
    mount_point, image_path = directory / "mount", directory / "image"
    mount_point.mkdir(parents=True)
    image_path.touch()
    os.truncate(image_path, 32 * MIB)
    run_tool(*FORMAT_COMMANDS[file_system], image_path)
    with ExitStack() as cleanup:
        device = run_tool("losetup", "--find", "--show", image_path)
        cleanup.callback(run_tool, "losetup", "--detach", device)
        command: list[object] = [*MOUNT_COMMANDS[file_system], device, mount_point]
        run_tool(*command)
        cleanup.callback(run_tool, "umount", "--lazy", mount_point)
        yield DriveImage(mount_point, image_path, command)
