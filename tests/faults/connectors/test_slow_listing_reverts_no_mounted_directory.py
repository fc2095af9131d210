"""A directory of a mount stays current although a listing of its parent spans a change.

In the control, the listing ends before the change.
"""

import os
import time
from pathlib import Path

from harness.connectors import run_server
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips
from harness.programs import wait_until

# More entries than one call of getdents returns.
DIRECTORY_COUNT = 2000
# Twice the time in which a name follows its project.
FOLLOW_TIME_S = 30


def start_mount(stack, client, name, mount_point):
    command = client.build_command("mount", name, mount_point)
    stack.enter_context(run_server(command, mount_point.with_suffix(".log")))
    wait_until(mount_point.is_mount, 60, "the project is mounted")


def list_names(descriptor):
    return sorted(path.name for path in Path(f"/proc/self/fd/{descriptor}").iterdir())


def test_slow_listing_reverts_no_mounted_directory(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    paths = [f"shot{index:04}/take1.mov" for index in range(DIRECTORY_COUNT)]
    client.run_command("put", write_clips(directory / "Film", *paths, size=10))
    mount_point = directory / "footage"
    start_mount(stack, client, "Film", mount_point)
    shot_name = f"shot{DIRECTORY_COUNT - 1:04}"
    # It stands for the working directory of a shell.
    descriptor = os.open(mount_point / shot_name, os.O_RDONLY)
    stack.callback(os.close, descriptor)

    listing = stack.enter_context(os.scandir(mount_point))
    next(listing)
    if IS_CONTROL:
        list(listing)
    clip = write_clips(directory, "take2.mov") / "take2.mov"
    client.run_command("put", clip, "--into", f"Film/{shot_name}")
    wait_until(lambda: "take2.mov" in list_names(descriptor), 60, "the addition appears")
    list(listing)
    time.sleep(FOLLOW_TIME_S)
    names = list_names(descriptor)
    assert_no_bug(
        "take2.mov" not in names,
        f"{FOLLOW_TIME_S} s after it listed take2.mov, the directory lists {names}",
    )
