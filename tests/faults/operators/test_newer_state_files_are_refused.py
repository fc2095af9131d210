"""A node must refuse each state file of a newer format version, and leave it unchanged.

Each case writes one state file with a valid checksum and a higher version, as
docs/reference/versions.md defines them, and starts the node. The control tests only state/history.
"""

import hashlib
import json
import struct
import subprocess
import time

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import LedgerNetwork
from harness.programs import wait_until

HEADER_SIZE = 34


def encode_state_file(version: int, value: bytes) -> bytes:
    content = struct.pack(">H", version) + value
    return hashlib.sha256(content).digest() + content


def test_newer_state_files_are_refused(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {})
    network.start_ledgers()
    network.add_nodes(5, "--monthly-traffic-limit", "100G")
    state_directory = network.get_data_directory(4) / "state"
    network.run_command("publish", "--param", "price_floor=200")
    wait_until((state_directory / "network").exists, 120, "state/network exists")
    network.nodes[4].stop()

    network_document = json.loads((state_directory / "network").read_bytes()[HEADER_SIZE:])
    newer_network = json.dumps(network_document | {"format_version": 4}).encode()
    cases = [
        ("history", encode_state_file(2, b"{}")),
        ("traffic", encode_state_file(2, struct.pack(">QQ", int(time.time()), 99 << 30))),
        ("network", encode_state_file(1, newer_network)),
        ("scrubber", encode_state_file(2, bytes(40))),
        ("certificate", encode_state_file(2, b"")),
    ]
    failures = []
    for name, content in cases[:1] if IS_CONTROL else cases:
        path = state_directory / name
        original_content = path.read_bytes() if path.exists() else None
        path.write_bytes(content)
        with subprocess.Popen(network.nodes[4].command, stderr=subprocess.PIPE, text=True) as node:
            try:
                result = node.communicate(timeout=4)[1].strip().splitlines()[-1]
            except subprocess.TimeoutExpired:
                status = network.fetch_node_status(4)
                result = f"runs with monthly_traffic_bytes {status['monthly_traffic_bytes']}"
            finally:
                node.terminate()
        is_unchanged = path.read_bytes() == content
        print(f"state/{name}: {result}; the file is {'unchanged' if is_unchanged else 'replaced'}")
        if "error (unsupported_version)" not in result or not is_unchanged:
            failures.append(name + ("" if is_unchanged else " (overwritten)"))
        path.unlink()
        if original_content:
            path.write_bytes(original_content)
    assert_no_bug(failures, f"newer state files that the node did not refuse: {failures}")
