"""Regression (P1): `put` succeeds with a link that names chunks which no node ever received.

Three of seven nodes quote above --max-price, so some chunks are paid under another variant. The
client then goes offline. Meanwhile the ledger is restored from a backup, and the three nodes get a
larger capacity. The same `put` process continues when the client is online again.
In the control the ledger only restarts.
"""

import json
import os
import subprocess
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.firewalled_cluster import FirewalledCluster, run_nft
from harness.footage import MIB
from harness.programs import wait_until

MAX_PRICE = 100
# Exceeds a chunk's retry budget of 90 s.
OFFLINE_DURATION_S = 120


def restart_with_capacity(node, capacity):
    node.stop_process()
    node.start_process(capacity=capacity)


@pytest.mark.slow
def test_retried_chunk_keeps_address_after_restore(directory):
    cluster = FirewalledCluster(directory)
    nodes = [cluster.add_node() for _ in range(7)]
    writer = cluster.create_client("writer")
    cluster.wait_until_active()
    filler, card = cluster.directory / "filler", cluster.directory / "card"
    filler.write_bytes(os.urandom(30 * MIB))
    card.write_bytes(os.urandom(48 * MIB))
    writer.run_command("put", filler)
    for node in nodes[-3:]:
        restart_with_capacity(node, node.get_status()["stored_bytes"] * 100 // 58)
    cluster.wait_until_active()
    time.sleep(10)
    backup = cluster.directory / "backup"
    cluster.run_ledger_command("backup", backup)

    stored_count = len(cluster.map_holders())
    command = writer.build_command(
        "put", card, "--max-price", MAX_PRICE, "--bwlimit", "8M", "--json"
    )
    put = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    wait_until(
        lambda: len(cluster.map_holders()) > stored_count, 60, "the first chunk is stored", 0.5
    )
    run_nft(f"add rule inet faults input ip saddr {writer.ip} reject with tcp reset")
    online_time = time.monotonic() + OFFLINE_DURATION_S

    cluster.ledger.kill()
    if not IS_CONTROL:
        for path in cluster.ledger_directory.glob("ledger.sqlite*"):
            path.unlink()
        cluster.run_ledger_command("restore", backup)
    cluster.ledger.start()
    for node in nodes[-3:]:
        restart_with_capacity(node, "20G")
    cluster.wait_until_active()
    if not IS_CONTROL:
        cluster.run_ledger_command("reconcile", "--no-payouts")
    time.sleep(max(0, online_time - time.monotonic()))
    if put.poll() is not None:
        raise RuntimeError(f"put ended while offline: {put.stdout.read()}")
    run_nft("flush chain inet faults input")

    output = json.loads(put.communicate(timeout=600)[0])
    if put.returncode != 0:
        log_message(f"put reports an error: {output['error']}")
        return
    reader = cluster.create_client("reader")
    report = reader.try_command("verify", output["link"], "--retry-for", "0s").output
    copy = cluster.directory / "copy"
    outcome = reader.try_command("get", output["link"], copy, "--retry-for", "0s")
    missing_count = report.get("missing_count")
    assert_no_bug(
        bool(missing_count) or outcome.exit_status != 0,
        f"put exited with 0; verify reports {missing_count} missing chunks; "
        f"get exits with {outcome.exit_status}: {outcome.output.get('error')}",
    )
