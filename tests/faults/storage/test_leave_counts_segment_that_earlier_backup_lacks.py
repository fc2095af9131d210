"""`leave` must not approve the loss of last copies after a backup from 0.4.0 is copied back.

The node loses its newest segment while it is off. The volunteer copies a backup of `chunks/` from
before the upgrade (programs in RELEASE_0_4_BIN) over the directory. The segment must not pass as
removed by 0.4.0.
In the control, the backup replaces the whole directory.
"""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB


def remove_new_segments(node, backup):
    for path in node.data_directory.glob("chunks/*"):
        if path.suffix in (".segment", ".table") and not (backup / path.name).exists():
            path.unlink()


@pytest.mark.skipif("RELEASE_0_4_BIN" not in os.environ, reason="needs release 0.4.0")
@pytest.mark.slow
def test_leave_counts_segment_that_earlier_backup_lacks(directory):
    cluster = Cluster(directory)
    *_, node = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    node.stop_process(signal.SIGTERM)
    command = node.build_command()
    command[0] = str(Path(os.environ["RELEASE_0_4_BIN"], "larkspur-node"))
    with node.log_path.open("ab") as log:
        node.process = subprocess.Popen(command, stdout=log, stderr=log)
    cluster.wait_until_active()
    cluster.upload_file(MIB)
    earlier_addresses = cluster.wait_for_copies(7)
    for member in cluster.nodes:
        member.stop_process(signal.SIGTERM)
    backups = [directory / f"backup-{member.index}" for member in cluster.nodes]
    for member, backup in zip(cluster.nodes, backups, strict=True):
        shutil.copytree(member.data_directory / "chunks", backup)
        member.start_process()
    cluster.wait_until_active()
    cluster.upload_file(4 * MIB)
    cluster.wait_for_copies(7)

    for member in cluster.nodes:
        member.stop_process(signal.SIGTERM)
    for member, backup in zip(cluster.nodes, backups, strict=True):
        remove_new_segments(member, backup)
    if IS_CONTROL:
        shutil.rmtree(node.data_directory / "chunks")
    shutil.copytree(backups[-1], node.data_directory / "chunks", dirs_exist_ok=True)
    for member in cluster.nodes:
        member.start_process()
    cluster.wait_until_active()
    require_condition(set(cluster.map_holders()) == earlier_addresses, "the later chunks are lost")

    outcome = node.try_command("leave", "--timeout", "70s")
    assert_no_bug(
        outcome.exit_status == 0,
        f"leave after the loss of last copies: {describe_outcome(outcome)}, "
        f"{outcome.output['state_reason']}",
    )
