"""Regression: if the nodes restart during a split, chunks with 7 live, active holders cannot be
read.

About 85 nodes with an upload_limit of 64K store 100 MiB and a tree of 20 small files. The contents
are chosen so that all 7 holders of each chunk are in the other half of the id space, as holds for 1
chunk in 128. `section_depth=1` is published, and the nodes restart once while they move the data.
No copy is lost. In the control they do not restart.
"""

import itertools
import signal
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB
from harness.programs import wait_until
from harness.selected_chunks import generate_pieces, upload_selected_chunks

MIN_SECTION_SIZE = 38
OBSERVATION_S = 300


@pytest.mark.slow
def test_chunks_stay_readable_after_restart_in_split(directory):
    cluster = Cluster(directory, slot_count=16)
    sections = []
    while min(sections.count(0), sections.count(1)) < MIN_SECTION_SIZE:
        node = cluster.add_node(positions=2)
        sections.append(
            int(wait_until(node.get_status, 60, "the node answers", 0.2)["node_id"][0], 16) >> 3
        )
        # Unequal weights make it nearly certain that one of the few, wide ranges has such holders.
        if sections[-1] == 0:
            node.stop_process(signal.SIGTERM)
            node.start_process(positions=6)
    cluster.wait_until_active(timeout_s=400)
    prefixes_by_holders = {}
    targets = [f"{prefix:03x}".ljust(16, "0") for prefix in range(4096)]
    for target, indices in cluster.map_members(targets, 7).items():
        if all(sections[index] != int(target[0], 16) >> 3 for index in indices):
            prefixes_by_holders.setdefault(frozenset(indices), set()).add(target[:3])
    if not prefixes_by_holders:
        raise RuntimeError("no address range has all its holders in the other half")
    prefixes = max(prefixes_by_holders.values(), key=len)

    def is_selected(address):
        return address.hex()[:3] in prefixes

    link, addresses = upload_selected_chunks(cluster, "tree", 20, is_selected)
    pieces = itertools.islice(generate_pieces(cluster, MIB, is_selected), 100)
    (directory / "large").write_bytes(b"".join(content for content, _ in pieces))
    cluster.run_client_command("put", directory / "large")
    cluster.wait_for_copies()

    def restart_nodes():
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)
        for node in cluster.nodes:
            node.start_process(upload_limit="64K")
            time.sleep(0.1)

    restart_nodes()
    cluster.wait_until_active(timeout_s=400)
    cluster.run_ledger_command("publish", "--param", "section_depth=1")
    log_message(f"published section_depth=1 to {len(sections)} nodes")
    if not IS_CONTROL:
        restart_nodes()
    start_time = time.monotonic()
    failure_times_s = []
    while (elapsed_s := round(time.monotonic() - start_time)) < OBSERVATION_S:
        outcome = cluster.try_client_command(
            *(
                "--network",
                cluster.network_file,
            ),
            *("get", link, directory / f"copy-{elapsed_s}"),
            home=f"reader-{elapsed_s}",
        )
        holders = cluster.map_holders()
        copy_count = min(len(holders[address]) for address in addresses)
        hidden_count = sum(
            all(sections[index] != int(address[0], 16) >> 3 for index in holders[address])
            for address in addresses
        )
        log_message(
            f"get from {elapsed_s} s exits with {outcome.exit_status} "
            f"{str(outcome.output.get('error', ''))[:200]}; each chunk has "
            f"at least {copy_count} copies; {hidden_count} have none in their section;",
            cluster.nodes[5].describe_status(),
        )
        if outcome.output.get("error", {}).get("code") == "unavailable" and hidden_count > 0:
            failure_times_s.append(round(time.monotonic() - start_time))
        if outcome.exit_status == 0 and hidden_count == 0:
            break
        time.sleep(10)
    assert_no_bug(
        failure_times_s, f"get ended with `unavailable` at these seconds: {failure_times_s}"
    )
