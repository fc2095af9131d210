"""Regression: `get` keeps punched paths that have become slow, although its relays are fast.

In the control, those paths drop all packets instead.
"""

import contextlib
import subprocess
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.namespaces import PublicNetwork
from harness.programs import build_command

DELAY_S = 0.01
FAULT_DELAY_S = 4
# Without a fault, the read takes 11 s.
MAX_READ_DURATION_S = 60


@pytest.mark.slow
def test_read_abandons_slow_punched_path(stack, directory):
    network = PublicNetwork(stack, directory, {"upload_limit": "4M"})
    client_router, *node_routers = (
        network.internet.add_child(f"11.{index}.0", DELAY_S) for index in range(1, 10)
    )
    nodes = [
        network.start_node(router.add_home(), f"relayed-{index}", positions=64)
        for index, router in enumerate(node_routers)
    ]
    for node in nodes:
        node.wait_for_state("active")

    def count_punches():
        return sum(node.try_command("status").output["punched_connection_count"] for node in nodes)

    home, copy = client_router.add_home(), directory / "copy"
    clip = write_random_file(directory / "clip", 64 * MIB)
    link = network.run_client_command(home, "put", clip, "--verify")["link"]
    old_punch_count = count_punches()
    arguments = ("--home", directory / "home", "get", link, copy, "--bwlimit", "6M")
    process = home.start_process(*build_command("larkspur", *arguments), stdout=subprocess.DEVNULL)
    time.sleep(FAULT_DELAY_S)
    limit = "" if IS_CONTROL else "limit rate over 60 kbytes/second"
    client_router.run_script(f"""
        nft 'add chain inet filter forward {{ type filter hook forward priority 0; }}'
        nft 'add rule inet filter forward iifname wan ip saddr != 11.0.0.0/16 {limit} drop'""")
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(MAX_READ_DURATION_S - FAULT_DELAY_S)
    is_running = process.poll() is None
    require_condition(count_punches() > old_punch_count, "get has punched a hole")
    assert_no_bug(is_running, f"get is running after {MAX_READ_DURATION_S} s: {is_running}")
    assert copy.read_bytes() == clip.read_bytes()
