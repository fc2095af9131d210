"""Signals to larkspur mount, and to the programs that wait for it."""

import errno
import signal
import subprocess
import sys
import time

import pytest

from harness.devnet import run_devnet
from harness.footage import MIB, write_random_file
from harness.fuse_drive import can_mount_drive
from harness.mount import mount_link

pytestmark = pytest.mark.skipif(not can_mount_drive(), reason="needs root and /dev/fuse")

# Exits with the errno of one read(), during which a timer fires. Python would repeat it on EINTR.
READER_WITH_TIMER = """
import ctypes, os, signal, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.2)
print(flush=True)
ctypes.CDLL(None, use_errno=True).read(descriptor, ctypes.create_string_buffer(4096), 4096)
sys.exit(ctypes.get_errno())
"""


def test_hangup_unmounts(devnet, tmp_path):
    link = devnet.client.run_command("put", "-", stdin=b"clip")["link"]
    previous_handler = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    with mount_link(devnet.client, link, tmp_path / "mount") as process:
        signal.signal(signal.SIGHUP, previous_handler)
        process.send_signal(signal.SIGHUP)
        assert process.wait(30) == 0
    assert list((tmp_path / "mount").iterdir()) == []


def test_only_a_terminating_signal_ends_a_waiting_read(tmp_path):
    source = write_random_file(tmp_path / "clip", 3 * MIB)
    with run_devnet(tmp_path / "network", 5) as network:
        link = network.client.run_command("put", source)["link"]
        with mount_link(network.client, link, tmp_path / "mount"):
            network.run_command("down")
            command = [sys.executable, "-c", READER_WITH_TIMER, tmp_path / "mount/clip"]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as reader:
                assert reader.stdout and reader.stdout.readline()
                time.sleep(2)
                assert reader.poll() != errno.EINTR
                reader.terminate()
                assert reader.wait(30) == -signal.SIGTERM
