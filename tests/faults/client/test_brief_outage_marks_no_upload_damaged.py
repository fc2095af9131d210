"""Regression: `verify` reports and records "damaged" for an upload of which it has just proved
every chunk.

The client cannot reach the holders of the manifest until `verify` starts to probe.
In the control, it reaches them throughout.
"""

import base64
import json
import subprocess

from harness.devnet import list_stored_addresses, run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import wait_until

CLIENT_ADDRESS = "127.0.9.9"
NODE_COUNT = 12


def reject_client_connections(nodes):
    addresses = ", ".join(node["endpoint"].partition(":")[0] for node in nodes)
    rule = f"ip saddr {CLIENT_ADDRESS} ip daddr {{ {addresses} }}"
    rule += " meta l4proto tcp reject with tcp reset"
    table = f"table ip test {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nft", table], check=True)


def test_brief_outage_marks_no_upload_damaged(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", NODE_COUNT, group_size=3, standby_count=0)
    )
    client = devnet.client
    wait_until(
        lambda: all(node["peer_count"] == NODE_COUNT - 1 for node in devnet.list_nodes()),
        60,
        "every peer table is complete",
    )
    link = client.run_command("put", write_random_file(directory / "a.mov"), "--verify")["link"]
    link_bytes = base64.urlsafe_b64decode(link.removeprefix("lark2"))
    # The link contains the addresses of the manifest chunk and of its mirror.
    holders = [
        node
        for node in devnet.list_nodes()
        if any(address in link_bytes.hex() for address in list_stored_addresses(node["status_url"]))
    ]
    if not IS_CONTROL:
        reject_client_connections(holders)
    command = client.build_command(
        "verify", link, "--bind-address", CLIENT_ADDRESS, "--progress", "json", "--json"
    )
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    for line in process.stderr:
        if b'"probing"' in line:
            break
    subprocess.run(["nft", "flush ruleset"], check=True)
    output = json.loads(process.communicate(timeout=120)[0])
    counts = {key: output.get(key) for key in ("result", "missing_count", "min_copy_count")}
    verdict = client.run_command("ls")["entries"][0]["verdict"]["result"]
    assert_no_bug(
        "damaged" in (counts["result"], verdict),
        f"no copy was lost; verify reports {counts}, and `ls` shows '{verdict}'",
    )
