"""A ledger that restarts on an old copy of its directory serves it as current, so the kit loses a
link.

The control restarts the ledger on its intact directory.
"""

import os
import shutil
import subprocess
import time

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.firewalled_cluster import BoundClient, FirewalledCluster
from harness.footage import MIB
from harness.programs import build_command


def test_ledger_on_old_disk_serves_old_books(directory):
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
    time.sleep(60)
    reconcile = subprocess.run(
        build_command(
            "larkspur-ledger", "--dir", cluster.ledger_directory, "reconcile", "--no-payouts"
        ),
        capture_output=True,
        text=True,
    )
    print(f"reconcile exited with {reconcile.returncode}: {reconcile.stderr.strip()}")

    recovered = BoundClient(cluster.directory / "recovered", client.ip)
    outputs = []
    for arguments in (
        ["init", "--recovery-key", client.home / "recovery-kit.txt"],
        ["ls"],
        ["wallet", "balance"],
    ):
        outcome = recovered.try_command(*arguments)
        if outcome.exit_status != 0:
            log_message(f"{arguments[0]} was refused: {outcome.get_error_code()}")
            return
        outputs.append(outcome.output)
    _, listing, wallet = outputs
    is_listed = any(entry.get("link") == upload["link"] for entry in listing["entries"])
    assert_no_bug(
        listing["is_synchronized"] and not is_listed,
        f"after safe_to_erase {upload['safe_to_erase']}, the kit lists {len(listing['entries'])} "
        f"of 1 uploads with is_synchronized "
        f"{listing['is_synchronized']}; the debit is {10**9 - wallet['balance']} for "
        f"{upload['paid_amount']} paid",
    )
