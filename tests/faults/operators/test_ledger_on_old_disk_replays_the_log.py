"""A ledger that restarts on an old copy of its directory replays the upload and its payment.

The control restarts the ledger on its intact directory.
"""

import os
import shutil

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.firewalled_cluster import BoundClient, FirewalledCluster
from harness.footage import MIB


def test_ledger_on_old_disk_replays_the_log(directory):
    cluster = FirewalledCluster(directory, serve_arguments=("--audit-interval", "1s"))
    for _ in range(7):
        cluster.add_node()
    cluster.wait_until_active()
    client, source, ledger = (
        cluster.create_client("client"),
        cluster.directory / "clip",
        cluster.ledger,
    )
    ledger.stop()
    snapshot = shutil.copytree(cluster.ledger_directory, cluster.directory / "snapshot")
    ledger.start()
    source.write_bytes(os.urandom(3 * MIB))
    upload = client.run_command("put", source, "--verify")
    ledger.stop()
    if not IS_CONTROL:
        shutil.rmtree(cluster.ledger_directory)
        snapshot.rename(cluster.ledger_directory)
    ledger.start()

    recovered = BoundClient(cluster.directory / "recovered", client.ip)
    recovered.run_command("init", "--recovery-key", client.home / "recovery-kit.txt")
    listing, debit = recovered.run_command("ls"), 10**9 - recovered.get_balance()
    links = [entry.get("link") for entry in listing["entries"]]
    assert_no_bug(
        not listing["is_synchronized"]
        or links != [upload["link"]]
        or debit != upload["paid_amount"],
        f"the kit lists {len(links)} of 1 uploads with is_synchronized "
        f"{listing['is_synchronized']}; the debit is {debit} for {upload['paid_amount']} paid",
    )
    cluster.run_ledger_command("check")
