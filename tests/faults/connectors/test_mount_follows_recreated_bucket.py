"""A mounted name shows the present objects of its bucket, or fails, once that was created again.

In the control, the objects are deleted, but the bucket is not.
"""

import time

from harness.connectors import run_server
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips
from harness.programs import wait_until
from harness.s3_endpoint import run_s3_endpoint

# Twice the time in which a name follows its project.
FOLLOW_TIME_S = 30


def start_mount(stack, client, name, mount_point):
    command = client.build_command("mount", name, mount_point)
    stack.enter_context(run_server(command, mount_point.with_suffix(".log")))
    wait_until(mount_point.is_mount, 60, "the project is mounted")


def test_mount_follows_recreated_bucket(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    endpoint = stack.enter_context(run_s3_endpoint(client))
    endpoint.run_tool("rclone", "copy", write_clips(directory / "first", "cut.mov"), "s3:film")
    mount_point = directory / "footage"
    start_mount(stack, client, "film", mount_point)

    endpoint.run_tool("rclone", "delete" if IS_CONTROL else "purge", "s3:film")
    source = write_clips(directory / "second", "cut.mov", "credits.mov")
    endpoint.run_tool("rclone", "copy", source, "s3:film")
    time.sleep(FOLLOW_TIME_S)
    try:
        names = sorted(path.name for path in mount_point.iterdir())
    except OSError:
        return
    assert_no_bug(
        names != ["credits.mov", "cut.mov"],
        f"{FOLLOW_TIME_S} s after the copy, the mount lists {names}; its log: "
        f"{mount_point.with_suffix('.log').read_text()!r}",
    )
