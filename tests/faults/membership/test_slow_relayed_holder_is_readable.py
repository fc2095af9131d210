"""Regression: a file whose only live holder is behind NAT and has a slow uplink cannot be read.

The holder sends at its full rate, but the client cancels each relayed transfer after 60 s and
starts it again. The control leaves out the holder's firewall rule, and keeps its upload limit.
"""

import json
import os
import shutil
import subprocess
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB
from harness.programs import wait_until

UPLOAD_LIMIT_KIB = 64
FILE_MIB = 8
MAX_SENT_MIB = 2.25 * FILE_MIB
TIMEOUT_S = 1200


@pytest.mark.slow
def test_slow_relayed_holder_is_readable(directory):
    cluster = FirewalledCluster(directory)
    others = [cluster.add_node() for _ in range(4)]
    if not IS_CONTROL:
        cluster.block_inbound_dials(len(others))
    holder = cluster.add_node(upload_limit=f"{UPLOAD_LIMIT_KIB}K")
    cluster.wait_until_active()
    client, source = cluster.create_client("client"), cluster.directory / "clip"
    output_path = cluster.directory / "downloads/clip"
    output_path.parent.mkdir()
    # With only three nodes running, the holder signs a receipt for every chunk.
    for node in others[2:]:
        node.stop_process()
    # The first upload stands for the holder's other chunks, which repair copies in the meantime.
    for size in (40 * MIB, FILE_MIB * MIB):
        source.write_bytes(os.urandom(size))
        link = client.run_command("put", source)["link"]
    for chunk in client.run_command("receipts", link)["chunks"]:
        if holder.get_status()["node_id"] not in [
            receipt["node_id"] for receipt in chunk["receipts"]
        ]:
            raise RuntimeError(f"the holder did not sign chunk {chunk['address']}")

    for node in others:
        node.stop_process()
        shutil.rmtree(node.data_directory / "chunks")
    for node in others:
        node.start()
    wait_until(
        lambda: all(node.get_status().get("peer_count") == 4 for node in cluster.nodes),
        300,
        "all nodes list each other",
        0.5,
    )

    start_time, start_status = time.monotonic(), holder.get_status()
    command = client.build_command("get", link, output_path, "--json")
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    sent_mib = 0
    while process.poll() is None and sent_mib < MAX_SENT_MIB:
        time.sleep(2)
        if status := holder.get_status():
            sent_bytes, repair_bytes = (
                status[key] - start_status[key] for key in ("sent_bytes", "repair_served_bytes")
            )
            sent_mib = (sent_bytes - repair_bytes) / MIB
        if time.monotonic() - start_time > TIMEOUT_S:
            raise RuntimeError(
                f"the holder sent only {sent_mib:.0f} MiB besides repair within {TIMEOUT_S} s"
            )
    if process.poll() is None:
        outcome = "was still running"
        process.kill()
    else:
        error_code = json.load(process.stdout).get("error", {}).get("code")
        outcome = f"had exited with {process.returncode} ({error_code})"
    written_mib = sum(path.stat().st_blocks * 512 for path in output_path.parent.iterdir()) / MIB
    is_correct = process.wait() == 0 and output_path.read_bytes() == source.read_bytes()
    assert_no_bug(
        not is_correct,
        f"after {time.monotonic() - start_time:.0f} s get {outcome} with {written_mib:.0f} of "
        f"{FILE_MIB} MiB; "
        f"the {start_status['reachability']} receipt holder had sent {sent_mib:.0f} MiB besides "
        f"repair",
    )
