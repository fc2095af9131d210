"""A file is read from its only holder, which is leaving and behind relays with rate limits.

The holder's handoff competes with the read for the relays' links. The control omits the limits.
"""

import shutil
import subprocess
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

RATE_LIMIT = "64K"
# At half of its limits, one relay needs 260 s to receive and then send the file.
TIMEOUT_S = 300


@pytest.mark.slow
def test_read_succeeds_through_limited_relays(directory):
    cluster = FirewalledCluster(directory)
    relays = [cluster.add_node() for _ in range(5)]
    cluster.block_inbound_dials(len(relays))
    holder = cluster.add_node()
    cluster.wait_until_active()
    client = cluster.create_client("client")
    client.run_command("put", write_random_file(directory / "other", 200 * MIB))
    source = write_random_file(directory / "clip", 4 * MIB)
    link = client.run_command("put", source)["link"]
    wait_until(
        lambda: len({node.get_status()["chunk_count"] for node in cluster.nodes}) == 1,
        120,
        "each node has all chunks",
    )
    holder.try_command("leave").require_success()
    for node in relays:
        node.stop_process()
        shutil.rmtree(node.data_directory / "chunks")
    for node in relays:
        if not IS_CONTROL:
            node.settings.update(upload_limit=RATE_LIMIT, download_limit=RATE_LIMIT)
        node.start()
    wait_until(lambda: relays[0].get_status().get("chunk_count"), 300, "the handoff runs", 1)

    start_time = time.monotonic()
    output_path = directory / "copy"
    command = ["timeout", str(TIMEOUT_S), *client.build_command("get", link, output_path)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    log_message(f"get took {time.monotonic() - start_time:.0f} s")
    assert_no_bug(
        result.returncode != 0 or output_path.read_bytes() != source.read_bytes(),
        f"get exited with {result.returncode}: {result.stderr[-400:]}",
    )
