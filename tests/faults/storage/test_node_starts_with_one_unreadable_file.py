"""One file in chunks/ that cannot be opened keeps the whole store offline.

A node has the last copies of two uploads, in two segments. The first segment's inode has a flipped
bit, or another user has copied that segment back with mode 0600 after its loss. The second segment
is intact, so its upload must be readable. In the control the first segment is missing instead.
"""

import re
import shutil
import signal
import subprocess

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.faulty_disk import mount_small_disk
from harness.footage import MIB
from harness.store_faults import UNPRIVILEGED_LAUNCHER, erase_stores, try_wait_until

INODE_TIME_OFFSET = 16
OTHER_USER_ID = 12345


def flip_inode_bit(mount_point, path):
    image_path = mount_point.with_name(f"{mount_point.name}.image")
    subprocess.run(["umount", mount_point], check=True)
    command = ["debugfs", "-R", f"imap /{path.relative_to(mount_point)}", image_path]
    location = subprocess.check_output(command, text=True)
    block, offset = re.search(r"block (\d+), offset 0x(\w+)", location).groups()
    position = int(block) * 4096 + int(offset, 16) + INODE_TIME_OFFSET
    with image_path.open("r+b") as image:
        image.seek(position)
        value = image.read(1)[0]
        image.seek(position)
        image.write(bytes([value ^ 1]))
    subprocess.run(["mount", "-o", "loop,errors=continue", image_path, mount_point], check=True)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["damaged_inode", "other_owner"])
def test_node_starts_with_one_unreadable_file(directory, fault):
    mount_small_disk(directory / "disk")
    cluster = Cluster(directory)
    other_nodes = [cluster.add_node() for _ in range(4)]
    holder = cluster.add_node(data_dir=directory / "disk/node")
    holder.launcher = UNPRIVILEGED_LAUNCHER
    cluster.wait_until_active()
    cluster.upload_file(MIB)
    cluster.wait_for_copies(5)
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    holder.stop_process(signal.SIGTERM)
    holder.start_process()
    cluster.wait_until_active()
    link = cluster.upload_file(4 * MIB)["link"]
    cluster.wait_for_copies(5)
    holder.stop_process(signal.SIGTERM)
    erase_stores(other_nodes)

    if IS_CONTROL:
        segment_path.unlink()
    elif fault == "damaged_inode":
        flip_inode_bit(directory / "disk", segment_path)
    else:
        shutil.move(segment_path, directory / "backup")
        holder.start_process()
        try_wait_until(holder.get_status, 30)
        holder.stop_process(signal.SIGTERM)
        shutil.copy(directory / "backup", segment_path)
        shutil.chown(segment_path, OTHER_USER_ID)
        segment_path.chmod(0o600)
    for node in cluster.nodes:
        node.start_process()
    cluster.wait_until_active(other_nodes)
    try_wait_until(lambda: holder.get_status() or not holder.is_running(), 30)

    outcome = cluster.try_client_command("get", link, directory / "copy", "--retry-for", "20s")
    assert_no_bug(
        outcome.exit_status != 0 and not holder.is_running(),
        f"get of the intact upload: {describe_outcome(outcome)}; the holder's exit status is "
        f"{holder.process.poll()}: {holder.log_path.read_text().splitlines()[-1]}",
    )
