"""Pinned clips play offline, also if the project has changed while `pin` was running.

In the control, the first pin has returned before the project changes.
"""

import re
import time

import pytest

from harness.connectors import run_server, send_request
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

# Twice the time in which a name follows its project.
FOLLOW_TIME_S = 20


def start_gateway(stack, client, log_path):
    command = client.build_command("gateway", "--listen", "127.0.0.1:0", "--retry-for", "5s")
    stack.enter_context(run_server(command, log_path))
    return wait_until(lambda: re.findall("http://([^/]+)/", log_path.read_text()), 30, "start")[0]


def add_clip(client, directory, day, name, size=1000):
    clip = write_random_file(directory / name, size)
    client.run_command("put", clip, "--into", f"Harbour/{day}")
    return clip


def start_slow_pin(network, client):
    process = network.start_command(client, "pin", "Harbour/Day1", "--bwlimit", "100M:500K")
    if IS_CONTROL:
        wait_until(lambda: process.poll() is not None, 120, "the pin returns")
    wait_until(lambda: client.run_command("pin")["pins"], 60, "the pin is listed")
    return process


@pytest.mark.parametrize("case", ["second_pin", "running_gateway"])
@pytest.mark.known_bug
def test_pin_that_spans_project_change_plays_offline(stack, directory, case):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    clips = {"Day1/A001.mov": add_clip(client, directory, "Day1", "A001.mov", 12 * MIB)}
    if case == "running_gateway":
        address = start_gateway(stack, client, directory / "gateway.log")
        require_condition(send_request(address, "/Harbour/")[0] == 200, "the name opens")

    first_pin = start_slow_pin(network, client)
    if case == "second_pin":
        clips["Day2/B001.mov"] = add_clip(client, directory, "Day2", "B001.mov")
        client.run_command("pin", "Harbour/Day2")
    else:
        add_clip(client, directory, "Day1", "A002.mov")
        add_clip(client, directory, "Day2", "B001.mov")
        wait_until(lambda: b"Day2" in send_request(address, "/Harbour/")[1], 60, "Day2 appears")
    require_condition(IS_CONTROL or first_pin.poll() is None, "the first pin is still running")
    network.wait_for_outcome(first_pin).require_success()
    if case == "second_pin":
        add_clip(client, directory, "Day3", "C001.mov")
    else:
        deadline = time.monotonic() + FOLLOW_TIME_S
        while time.monotonic() < deadline:
            send_request(address, "/Harbour/")
            time.sleep(1)
    pins = client.run_command("pin")["pins"]
    require_condition(all(pin["is_complete"] for pin in pins), "all pins are complete")

    network.stop_nodes()
    network.stop_ledgers()
    if case == "second_pin":
        address = start_gateway(stack, client, directory / "gateway.log")
    failures = {}
    for path, clip in clips.items():
        status, body, _ = send_request(address, f"/Harbour/{path}")
        if body != clip.read_bytes():
            failures[path] = (status, body[:100])
    assert_no_bug(failures, f"{case}: of the pinned {list(clips)}, these fail offline: {failures}")
