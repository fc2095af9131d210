"""Regression: no reader asks a live, dialable holder whose disk has failed, although it "serves
reads".

One of 7 nodes has an upload_limit of 128K and 100 MiB. Its disk is unmounted, so it withdraws its
bands, or it runs `leave`. The other nodes restart with empty disks. After 200 s
a client reads 20 small files. In the control the node keeps its bands.
"""

import shutil
import signal
import subprocess
import time

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.faulty_disk import mount_tmpfs
from harness.footage import MIB
from harness.programs import wait_until
from harness.selected_chunks import upload_selected_chunks


@pytest.mark.parametrize("fault", ["unmount", "leave"])
@pytest.mark.slow
def test_withdrawn_holder_serves_reads(directory, fault):
    cluster = Cluster(directory)
    disk = mount_tmpfs(directory / "disk", "size=1g")
    survivor = cluster.add_node(data_dir=disk / "node")
    other_nodes = [cluster.add_node() for _ in range(6)]
    cluster.wait_until_active()
    cluster.upload_file(100 * MIB)
    link, _ = upload_selected_chunks(cluster, "tree", 20, lambda address: True)
    cluster.wait_for_copies()
    survivor.stop_process(signal.SIGTERM)
    survivor.start_process(upload_limit="128K")
    cluster.wait_until_active()
    if not IS_CONTROL and fault == "leave":
        survivor.try_command("leave", "--timeout", "3s")
    elif not IS_CONTROL:
        subprocess.run(["umount", "--lazy", disk], check=True)
        cluster.upload_file(1000)
        wait_until(lambda: survivor.get_status()["has_disk_failed"], 120, "has_disk_failed", 0.5)
    for node in other_nodes:
        node.stop_process()
        shutil.rmtree(node.data_directory / "chunks")
    for node in other_nodes:
        node.start_process()
    time.sleep(200)
    start_time = time.monotonic()
    outcome = cluster.try_client_command(
        *("--network", cluster.network_file), *("get", link, directory / "copy"), home="reader"
    )
    log_message(survivor.describe_status())
    elapsed_s = time.monotonic() - start_time
    assert_no_bug(
        outcome.exit_status != 0,
        f"get exits with {outcome.exit_status} after {elapsed_s:.0f} s "
        f"{outcome.output.get('error', '')}",
    )
