"""One member that stays busy keeps `get` from rebuilding a lost chunk.

One data chunk of a file is corrupt on all five nodes, and its parity is intact. One node answers
every chunk request with `busy`. In the control that node is switched off instead.
"""

import os
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import FirewalledCluster
from harness.footage import MIB
from harness.programs import wait_until

BLOCK_SIZE = 4096
TAIL_SIZE = 300_000


def corrupt_tail_chunk(node):
    for path in node.data_directory.glob("chunks/*.segment"):
        data = path.read_bytes()
        for offset in range(0, len(data), BLOCK_SIZE):
            if data[offset : offset + 4] == b"LKCH" and data[
                offset + 24 : offset + 28
            ] == TAIL_SIZE.to_bytes(4, "big"):
                with path.open("r+b") as file:
                    file.seek(offset + BLOCK_SIZE)
                    file.write(bytes(BLOCK_SIZE))


@pytest.mark.known_bug
def test_busy_member_blocks_parity(directory):
    cluster = FirewalledCluster(directory)
    nodes = [cluster.add_node() for _ in range(5)]
    client = cluster.create_client("client")
    cluster.wait_until_active()
    source = cluster.directory / "source"
    source.write_bytes(os.urandom(2 * MIB + TAIL_SIZE))
    link = client.run_command("put", source)["link"]
    wait_until(
        lambda: min(map(len, cluster.map_holders().values())) == 5,
        60,
        "every chunk has 5 copies",
        0.5,
    )
    nodes[-1].stop()
    if not IS_CONTROL:
        nodes[-1].command[:1] = [
            str(PROGRAM_DIRECTORY / "larkspur-node-dishonest"),
            "--behavior=endless-busy",
        ]
        nodes[-1].start()
        cluster.wait_until_active()
    for node in nodes:
        corrupt_tail_chunk(node)
    start_time = time.monotonic()
    exit_status, output = client.try_command("get", link, cluster.directory / "copy")
    assert_no_bug(
        exit_status != 0,
        f"get exits with {exit_status} after {time.monotonic() - start_time:.0f} s: "
        f"{output.get('error')}",
    )
