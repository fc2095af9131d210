"""A signal during the slow rename of a share without hard links leaves no empty file."""

import errno
import multiprocessing
import signal
import time

from harness.devnet import run_devnet
from harness.fault_test import assert_no_bug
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


def interrupt_get(stack, directory, signal_number):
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
    process.send_signal(signal_number)
    process.communicate()
    return client, clip, copy


def test_interrupted_get_leaves_no_empty_file_on_share(stack, directory):
    _, clip, copy = interrupt_get(stack, directory, signal.SIGINT)
    assert copy.read_bytes() == clip.read_bytes()


def test_killed_get_leaves_no_empty_file_on_share(stack, directory):
    client, clip, copy = interrupt_get(stack, directory, signal.SIGKILL)
    size = copy.stat().st_size
    client.run_command("get", "A001", directory / "mount/copy")
    assert copy.read_bytes() == clip.read_bytes()
    assert_no_bug(size == 0, f"until the repeated get, the file has {size} bytes")
