"""After `key rotate` in its home, a mount follows its project, fails its reads, or ends.

In the control, the secret is not rotated.
"""

import time

import pytest

from harness.connectors import run_server
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until

# The guide promises about 15 s.
MAX_DELAY_S = 45


def try_read(path):
    try:
        return path.read_bytes()
    except OSError:
        return None


@pytest.mark.known_bug
def test_mount_follows_project_after_key_rotation(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    old_clip = write_random_file(directory / "old/cut.mov")
    new_clip = write_random_file(directory / "new/cut.mov")
    client.run_command("put", old_clip, "--into", "Harbour")
    mount_point = directory / "footage"
    command = client.build_command("mount", "Harbour", mount_point)
    stack.enter_context(run_server(command, directory / "mount.log"))
    wait_until(mount_point.is_mount, 60, "the project is mounted")
    mounted_clip = mount_point / "cut.mov"
    require_condition(try_read(mounted_clip) == old_clip.read_bytes(), "the mount has the clip")

    if not IS_CONTROL:
        client.run_command("key", "rotate")
    client.run_command("rm", "Harbour/cut.mov")
    client.run_command("put", new_clip, "--into", "Harbour")
    deadline = time.monotonic() + MAX_DELAY_S
    while try_read(mounted_clip) == old_clip.read_bytes() and time.monotonic() < deadline:
        time.sleep(1)
    is_stale = try_read(mounted_clip) == old_clip.read_bytes()
    assert_no_bug(
        is_stale,
        f"{MAX_DELAY_S} s after its replacement, a new open of cut.mov "
        f"{'gives' if is_stale else 'does not give'} the removed clip's bytes",
    )
