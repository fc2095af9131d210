"""`get` never overwrites, also on a share without an exclusive rename.

Two FUSE mounts of one directory stand for two computers; a rename or link takes RENAME_LATENCY_S.
Each fetches another file to the same name. In the control, the second starts after the first ends.
"""

import multiprocessing
import os
import time

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.fuse_drive import FILES_NAME, FUSE, DriveOperations
from harness.programs import wait_until

RENAME_LATENCY_S = 0.5


class ShareOperations(DriveOperations):
    def rename(self, old_path, new_path):
        time.sleep(RENAME_LATENCY_S)
        super().rename(old_path, new_path)

    def link(self, new_path, old_path):
        time.sleep(RENAME_LATENCY_S)
        os.link(self.resolve_path(old_path), self.resolve_path(new_path))


def mount_share(share, mount_point):
    mount_point.mkdir()
    arguments, options = (ShareOperations(share), str(mount_point)), {"foreground": True}
    multiprocessing.Process(target=FUSE, args=arguments, kwargs=options, daemon=True).start()
    wait_until(mount_point.is_mount, 60, "the share is mounted")
    return mount_point


def test_get_overwrites_nothing_on_share(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    share = directory / "share"
    (share / FILES_NAME).mkdir(parents=True)
    links = [
        client.run_command("put", write_random_file(directory / name))["link"] for name in "ab"
    ]
    mount_points = [mount_share(share, directory / f"mount-{name}") for name in "ab"]
    processes = []
    for link, mount_point in zip(links, mount_points, strict=False):
        processes.append(client.start_command("get", link, mount_point / "clip.mov"))
        if IS_CONTROL:
            processes[-1].wait(60)
    statuses = [process.wait(60) for process in processes]
    names = [path.name for path in (share / FILES_NAME).iterdir()]
    assert_no_bug(
        statuses == [0, 0],
        f"two gets of different files end with {statuses}; the share has {names}",
    )
