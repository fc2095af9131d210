"""M11: after a restore, the next transfer of a standing order must not count as recorded.

The first transfer was entered by hand under its reference, and then imported. In the control, the
books are not restored.
"""

from harness.administration import restore_in_place
from harness.bank_exports import UNITS_PER_EURO, import_later, save_profile
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome

EXPORT = "Date,Description,Reference,Amount\n{},{},ORDER-7,50.00\n"


def test_restore_credits_next_standing_order(stack, directory):
    network = start_network(stack, directory, 5, currency="EUR")
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    backup = network.create_backup()
    network.run_command("deposit", code, "EUR 50", "--reference", "ORDER-7")
    (path := directory / "export.csv").write_text(EXPORT.format("2027-01-04", code))
    save_profile(network, path)
    network.run_command("deposit", "--csv", path)
    if not IS_CONTROL:
        restore_in_place(network, backup)
        network.run_command("reconcile", "--no-payouts")
    path.write_text(EXPORT.format("2027-02-04", code))
    outcome = import_later(network, path)
    euros = client.get_balance() / UNITS_PER_EURO
    assert_no_bug(
        euros != 100 and outcome.exit_status == 0,
        f"EUR {euros} for 100, {describe_outcome(outcome)}, {outcome.output['deposits']}",
    )
