"""SIGINT during the slow rename of a share without hard links leaves no empty file."""

import errno
import multiprocessing
import signal
import time

from harness.devnet import run_devnet
from harness.footage import write_random_file
from harness.fuse_drive import FILES_NAME, FUSE, DriveOperations, FuseOSError
from harness.programs import wait_until

RENAME_LATENCY_S = 2


class ShareOperations(DriveOperations):
    def link(self, _new_path, _old_path):
        raise FuseOSError(errno.EPERM)

    def create(self, path, *arguments):
        descriptor = super().create(path, *arguments)
        if path.endswith(".mov"):
            time.sleep(RENAME_LATENCY_S)
        return descriptor


def test_interrupted_get_on_share(stack, directory):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    clip = write_random_file(directory / "A001/a1.mov")
    client.run_command("put", clip.parent)
    share, mount_point = directory / "share", directory / "mount"
    (share / FILES_NAME).mkdir(parents=True)
    mount_point.mkdir()
    arguments, options = (ShareOperations(share), str(mount_point)), {"foreground": True}
    multiprocessing.Process(target=FUSE, args=arguments, kwargs=options, daemon=True).start()
    wait_until(mount_point.is_mount, 60, "the share is mounted")

    process = client.start_command("get", "A001", mount_point / "copy")
    copy = share / FILES_NAME / "copy/a1.mov"
    wait_until(copy.exists, 60, "the name is reserved")
    process.send_signal(signal.SIGINT)
    process.communicate()
    assert copy.read_bytes() == clip.read_bytes()
