"""`leave` counts damaged last copies after a restart, also if the disk was full at their discovery.

In the control, the disk has free space and `damaged-records` stays intact.
"""

import shutil
import subprocess

import pytest

from harness.cluster import Cluster
from harness.cluster_node import BLOCK_SIZE
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.faulty_disk import fill_disk, mount_small_disk
from harness.programs import wait_until


def zero_headers(path):
    data = path.read_bytes()
    with path.open("r+b") as file:
        for offset in range(0, len(data), BLOCK_SIZE):
            if data.startswith(b"LKCH", offset):
                file.seek(offset)
                file.write(bytes(BLOCK_SIZE))


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["moved", "zeroed", "corrupt_log"])
def test_damage_log_survives_full_disk(directory, fault):
    cluster = Cluster(directory)
    other_nodes = [cluster.add_node() for _ in range(5)]
    mount_small_disk(directory / "disk")
    holder = cluster.add_node(data_dir=directory / "disk/node")
    cluster.wait_until_active()
    # After 1,000 pages the index reuses its WAL, so a commit needs no free block.
    for _ in range(150):
        cluster.upload_file(300)
    addresses = cluster.wait_for_copies(6)
    for node in other_nodes:
        node.stop_process()
    (segment_path,) = holder.data_directory.glob("chunks/*.segment")
    if fault == "zeroed":
        zero_headers(segment_path)
    else:
        segment_path.rename(holder.data_directory / "lost+found")
    filler_path = directory / "disk/filler"
    if not IS_CONTROL and fault != "corrupt_log":
        subprocess.run(["sync", "-f", holder.data_directory], check=True)
        fill_disk(filler_path, None)
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
        node.start()
    cluster.wait_until_active(other_nodes)
    outcome = holder.try_command("leave", "--timeout", "30s")
    require_condition("corrupt or missing" in str(outcome.output), "leave reports the damage")

    holder.stop()
    filler_path.unlink(missing_ok=True)
    if not IS_CONTROL and fault == "corrupt_log":
        log_path = segment_path.parent / "damaged-records"
        log_path.write_bytes(bytes(log_path.stat().st_size))
    holder.start()
    wait_until(holder.get_status, 60, "the holder answers")
    outcome = holder.try_command("leave", "--timeout", "20s")
    sole_count = len(addresses - set(cluster.map_holders(other_nodes)))
    assert_no_bug(
        outcome.exit_status == 0 and sole_count > 0,
        f"{sole_count} chunks have no other copy; leave: {describe_outcome(outcome)}",
    )
