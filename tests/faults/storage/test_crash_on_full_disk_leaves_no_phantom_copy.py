"""After a crash on a full disk, a node lists only chunks that it has.

Another program keeps one node's own ext4 image full until the node is killed. In the control, that
program releases the space while the node still runs.
"""

import contextlib
import multiprocessing
import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.faulty_disk import fill_disk, mount_small_disk
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

NODE_INDEX = 11
BLOCK_SIZE = 4096
OBSERVATION_DURATION_S = 100


def scan_segments(data_directory):
    """Returns the addresses in the record headers (docs/reference/storage.md)."""
    return {
        data[offset + 28 : offset + 60].hex()
        for data in (path.read_bytes() for path in data_directory.glob("chunks/*.segment"))
        for offset in range(0, len(data), BLOCK_SIZE)
        if data[offset : offset + 4] == b"LKCH"
    }


@pytest.mark.slow
def test_crash_on_full_disk_leaves_no_phantom_copy(stack, directory):
    network = start_network(stack, directory, NODE_INDEX)
    disk = network.get_data_directory(NODE_INDEX)
    mount_small_disk(disk)
    network.add_nodes(1, "--positions", 16, "--min-free-space", "1M")
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "clip", 40 * MIB), "--verify")
    for index in range(20):
        client.run_command("put", write_random_file(directory / f"small{index}"))
    time.sleep(3)

    def find_phantoms():
        time.sleep(1)
        present = scan_segments(disk)
        return network.list_chunks(NODE_INDEX) - present

    filler = multiprocessing.Process(target=fill_disk, args=(disk / "filler", 0.0005), daemon=True)
    filler.start()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: find_phantoms() & find_phantoms(), 200, "a listed record is punched")
    if not IS_CONTROL:
        network.stop_nodes([NODE_INDEX])
    filler.kill()
    filler.join()
    (disk / "filler").unlink()
    if IS_CONTROL:
        time.sleep(70)
        network.stop_nodes([NODE_INDEX])
    network.nodes[NODE_INDEX].start()
    time.sleep(OBSERVATION_DURATION_S)
    phantoms, status = find_phantoms(), network.fetch_node_status(NODE_INDEX)
    assert_no_bug(
        phantoms,
        f"{OBSERVATION_DURATION_S} s after the restart the node is {status['state']} with "
        f"{status['position_count']} of 16 positions, and lists {len(phantoms)} chunks that it "
        f"lacks",
    )
