"""Regression: a mount in its own PID namespace fails a waiting request with EINTR on any signal.

The reader lists a large directory, and has a periodic timer with an SA_RESTART handler.
In the control, the mount shares the reader's PID namespace.
"""

import subprocess
import sys

from harness.connectors import run_server
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until

FILE_COUNT = 6000
READER = """
import os, signal, sys
signal.signal(signal.SIGALRM, lambda *arguments: None)
signal.siginterrupt(signal.SIGALRM, False)
signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
try:
    os.listdir(sys.argv[1])
finally:
    signal.setitimer(signal.ITIMER_REAL, 0)
"""


def test_mount_in_container_restarts_interrupted_reads(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    for index in range(FILE_COUNT):
        write_random_file(directory / f"A001/frame{index:0200}.dng", 1)
    link = devnet.client.run_command("put", directory / "A001")["link"]
    mount_point = directory / "mount"
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--kill-child"]
    arguments = ("mount", link, mount_point, "--bwlimit", "1M")
    command = [*prefix, *devnet.client.build_command(*arguments)]
    stack.enter_context(run_server(command, directory / "mount.log"))
    wait_until(mount_point.is_mount, 60, "the link is mounted")
    stack.callback(subprocess.run, ["umount", mount_point])

    reader = subprocess.run([sys.executable, "-c", READER, mount_point], capture_output=True)
    assert_no_bug(reader.returncode != 0, f"the reader's last output: {reader.stderr[-120:]}")
