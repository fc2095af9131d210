"""Regression: readers never ask a node without positions, so its chunks are unreadable until it has
handed them off.

Three nodes with slow uplinks sign all chunks. Five more nodes join, and the first three run
`leave`; no process fails. The control leaves `leave` out.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB
from harness.programs import run_json_command, wait_until

FILE_COUNT = 8


@pytest.mark.slow
def test_leaving_holders_serve_reads(directory):
    cluster = FirewalledCluster(directory)
    holders = [cluster.add_node() for _ in range(3)]
    cluster.wait_until_active()
    client, source, contents = cluster.create_client("client"), cluster.directory / "clip", {}
    for _ in range(FILE_COUNT):
        source.write_bytes(content := os.urandom(1000))
        contents[client.run_command("put", source)["link"]] = content
    # This upload stands for the holders' other chunks, whose handoff takes about half an hour.
    source.write_bytes(os.urandom(100 * MIB))
    client.run_command("put", source)
    for node in holders:
        node.stop_process()
        node.start_process(upload_limit="64K")
        cluster.wait_until_active([node])
    joiners = [cluster.add_node() for _ in range(5)]
    wait_until(
        lambda: all(node.get_status().get("peer_count") == 7 for node in cluster.nodes),
        300,
        "all nodes list each other",
        0.5,
    )
    if not IS_CONTROL:
        for node in holders:
            subprocess.Popen(
                node.build_command("leave"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
        wait_until(
            lambda: all(node.get_status().get("is_leaving") for node in holders),
            60,
            "the holders are leaving",
            0.5,
        )
        cluster.wait_until_active(joiners, 600)

    def read_file(link):
        output_path = cluster.directory / f"output{list(contents).index(link)}"
        outcome = run_json_command(client.build_command("get", link, output_path), timeout_s=900)
        return (
            None
            if outcome.exit_status == 0 and output_path.read_bytes() == contents[link]
            else outcome.get_error_code() or "wrong bytes"
        )

    start_time = time.monotonic()
    with ThreadPoolExecutor(FILE_COUNT) as executor:
        errors = list(filter(None, executor.map(read_file, contents)))
    statuses = [node.get_status() for node in holders]
    if not all(statuses):
        raise RuntimeError("a holder does not answer")
    states = {
        (status["state"], status["reachability"], f"{status['chunk_count']} chunks")
        for status in statuses
    }
    assert_no_bug(
        errors,
        f"{len(errors)} of {FILE_COUNT} gets of 1,000 bytes failed within "
        f"{time.monotonic() - start_time:.0f} s {set(errors) or ''}; "
        f"all 3 receipt holders run: {states}",
    )
