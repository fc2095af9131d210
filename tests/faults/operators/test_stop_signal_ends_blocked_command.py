"""SIGINT and SIGTERM end a command that is blocked, also as PID 1 of a container."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.fault_network import start_network
from harness.programs import build_command, wait_until

GRACE_PERIOD_S = 10
PID_1_LAUNCHER = ("unshare", "--pid", "--fork", "--kill-child")


def assert_signal_ends_pid_1(stack, command, stop_signal):
    """`command` must block on a FIFO."""
    process = subprocess.Popen([*PID_1_LAUNCHER, *command])
    stack.callback(process.kill)
    children = Path(f"/proc/{process.pid}/task/{process.pid}/children")
    pid = int(wait_until(children.read_text, 10, "the command starts"))
    time.sleep(1)
    assert process.poll() is None, "the command must still be blocked"
    os.kill(pid, stop_signal)
    process.wait(GRACE_PERIOD_S)


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM])
def test_stop_signal_ends_each_program(stack, directory, stop_signal):
    fifo = directory / "network.json"
    os.mkfifo(fifo)
    for arguments in [
        ("larkspur", "init", "--home", directory / "home", "--network", fifo),
        ("larkspur-node", "status", "--config", fifo),
        ("larkspur-ledger", "serve", "--dir", directory),
    ]:
        assert_signal_ends_pid_1(stack, build_command(*arguments), stop_signal)


def test_stop_signal_ends_node_during_recovery(stack, directory):
    network = start_network(stack, directory, 5)
    network.nodes[4].stop()
    fifo = network.get_data_directory(4) / "chunks/damaged-records"
    os.mkfifo(fifo)
    # A signal would interrupt the opening of the FIFO, but the node repeats a read.
    stack.callback(os.close, os.open(fifo, os.O_RDWR))
    assert_signal_ends_pid_1(stack, network.nodes[4].command, signal.SIGTERM)
