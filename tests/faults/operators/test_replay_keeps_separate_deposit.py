"""O3: a replay must not reverse a confirmed deposit because another transfer has its amount.

Two transfers of EUR 50 are entered by hand, each under the bank's id. The ledger starts on a
snapshot, and an export with the second one precedes the nodes' return. In the control, they
stay up.
"""

import shutil

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


def test_replay_keeps_separate_deposit(stack, directory):
    network = start_network(stack, directory, 5, currency="EUR")
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]

    def import_row(reference):
        (export := directory / "export.csv").write_text(f"id,text,amount\n{reference},{code},50.00")
        return network.try_command("deposit", "--csv", export, "--timeout", "10s")

    (sample := directory / "sample.csv").write_text(f"id,text,amount\nbank-0,{code},50.00")
    save_profile(network, sample)
    network.stop_ledgers()
    snapshot = shutil.copytree(network.ledger_directory, directory / "snapshot")
    network.start_ledgers()
    for reference in ("bank-1", "bank-2"):
        network.run_command("deposit", code, "EUR 50", "--reference", reference)

    network.stop_ledgers()
    if not IS_CONTROL:
        network.stop_nodes()
    shutil.rmtree(network.ledger_directory)
    snapshot.rename(network.ledger_directory)
    network.start_ledgers()
    import_row("bank-2")  # It may be refused until the replay.
    if not IS_CONTROL:
        network.start_nodes()
    network.run_command("reconcile", "--no-payouts")
    outcome = import_row("bank-1")
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(euros != 100, f"EUR {euros} for EUR 100; import: {describe_outcome(outcome)}")
