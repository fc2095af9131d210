"""`at-risk` and `publish` end with a temporary error if the ledger freezes during their request."""

import signal
import subprocess
import time

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import build_command

TIMEOUT_S = 100
COMMANDS = {
    "at-risk": ("at-risk", "--max-duration", "10s"),
    "publish": ("publish", "--param", "section_depth=1"),
}


def test_scan_ends_if_ledger_freezes(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "clip", 1000))
    network.run_command("status")
    # A silent node makes the census of each command last 5 s.
    network.nodes[6].send_signal(signal.SIGSTOP)
    prefix = build_command("larkspur-ledger", "--dir", network.ledger_directory, "--timeout", "10s")
    processes = {name: subprocess.Popen([*prefix, *words]) for name, words in COMMANDS.items()}
    for process in processes.values():
        stack.callback(process.kill)
    time.sleep(2)
    require_condition(all(item.poll() is None for item in processes.values()), "the commands run")
    network.ledgers[0].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)

    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline and any(item.poll() is None for item in processes.values()):
        time.sleep(1)
    running_names = [name for name, process in processes.items() if process.poll() is None]
    assert_no_bug(
        running_names, f"with --timeout 10s, {running_names} still run after {TIMEOUT_S} s"
    )
