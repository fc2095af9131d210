"""M10: an import on old accounts must not credit a transfer whose manual deposit is replayed later.

The ledger starts on a snapshot, and the import precedes the nodes' return. In the control, they
stay up.
"""

import shutil

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


def test_import_before_replay_credits_once(stack, directory):
    network = start_network(stack, directory, 5, currency="EUR")
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    (export := directory / "export.csv").write_text(f"id,text,amount\nbank-1,{code},50.00\n")
    save_profile(network, export)
    network.stop_ledgers()
    snapshot = shutil.copytree(network.ledger_directory, directory / "snapshot")
    network.start_ledgers()
    network.run_command("deposit", code, "EUR 50", "--reference", "by-phone")

    network.stop_ledgers()
    if not IS_CONTROL:
        network.stop_nodes()
    shutil.rmtree(network.ledger_directory)
    snapshot.rename(network.ledger_directory)
    network.start_ledgers()
    outcome = network.try_command("deposit", "--csv", export, "--timeout", "10s")
    if not IS_CONTROL:
        network.start_nodes()
    network.run_command("reconcile", "--no-payouts")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 50, f"import: {describe_outcome(outcome)}; EUR {euros} for EUR 50")
