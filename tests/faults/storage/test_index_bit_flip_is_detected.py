"""Regression (P3): one flipped bit in a row of chunks/index.sqlite is not detected, and hides
chunks.

All 6 nodes stop. Five lose their disks. In the sixth, whose segments are intact, the top bit of one
address in the index flips. All restart, and every chunk must be repaired from the sixth.
In the control no bit flips.
"""

import shutil
import signal
import time

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, BrokenPromiseError, log_message
from harness.programs import wait_until

REPAIR_TIMEOUT_S = 620
ROW_INDEX = 47


def test_index_bit_flip_is_detected(directory):
    cluster = Cluster(directory)
    *other_nodes, survivor = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    cluster.run_client_command("put", *[cluster.create_file(3000) for _ in range(100)])
    addresses = cluster.wait_for_copies(6)
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
    if not IS_CONTROL:
        index_path = survivor.data_directory / "chunks/index.sqlite"
        address = bytes.fromhex(sorted(addresses)[ROW_INDEX])
        flipped_address = bytes([address[0] ^ 0x80]) + address[1:]
        index_path.write_bytes(index_path.read_bytes().replace(address, flipped_address))
    for node in cluster.nodes:
        node.start_process()
    time.sleep(10)
    log_message(
        f"the survivor counts {survivor.get_status()['chunk_count']} of {len(addresses)} chunks"
    )

    def count_missing_chunks():
        return len(addresses - set(cluster.map_holders(other_nodes)))

    try:
        wait_until(lambda: count_missing_chunks() == 0, REPAIR_TIMEOUT_S, "repair", 5)
        log_message(f"all {len(addresses)} chunks were repaired from the survivor")
        return
    except TimeoutError:
        unrepaired_count = count_missing_chunks()
    log_message(
        f"doctor exits with {survivor.try_command('doctor').exit_status};",
        survivor.describe_status(),
    )
    leave_status = survivor.try_command("leave", "--timeout", "90s").exit_status
    raise BrokenPromiseError(
        f"{unrepaired_count} of {len(addresses)} intact chunks were not repaired in "
        f"{REPAIR_TIMEOUT_S} s; "
        f"leave then exited with {leave_status} while {count_missing_chunks()} had no other copy"
    )
