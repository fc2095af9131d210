"""O14: after a restore without the log, `revoke-node` without --force keeps a card's last holder.

Three of five nodes have signed the card's receipts since the backup. One has lost its chunks, and
two are off at the restore. In the control, the card precedes the backup.
"""

import shutil
import time

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file

ABSENT_INDEXES = (0, 1)
ERASED_INDEX = 2
HOLDER_INDEXES = (3, 4)


@pytest.mark.slow
def test_revocation_after_restore_keeps_two_holders(stack, directory):
    network = start_network(stack, directory, 5, standby_count=0)
    client = network.create_client("client", BALANCE)
    backup = None if IS_CONTROL else network.create_backup()
    network.stop_nodes(ABSENT_INDEXES)
    link = client.run_command("put", write_random_file(directory / "A001.mov"))["link"]
    time.sleep(5)
    backup = backup or network.create_backup()
    network.stop_nodes((ERASED_INDEX, *HOLDER_INDEXES))
    shutil.rmtree(network.get_data_directory(ERASED_INDEX) / "chunks")
    for index in (*ABSENT_INDEXES, ERASED_INDEX):
        network.nodes[index].start()
    erase_log(network)
    restore_in_place(network, backup)
    time.sleep(8)
    network.run_command("reconcile", "--no-payouts")

    outcomes = [network.try_command("revoke-node", network.node_ids[i]) for i in HOLDER_INDEXES]
    for index in HOLDER_INDEXES:
        network.nodes[index].start()
    time.sleep(20)
    download = client.try_command("get", link, directory / "output", "--retry-for", "20s")
    assert_no_bug(
        all(outcome.exit_status == 0 for outcome in outcomes),
        f"revoke-node has {[*map(describe_outcome, outcomes)]}, and after the holders' return, "
        f"get has {describe_outcome(download)}",
    )
