"""Saving a profile again keeps the options that are omitted, so deposits stay incoming."""

from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition

# The amounts have no sign. D is a deposit, and W a withdrawal.
HEADER = "Date,Transaction ID,Type,Text,Amount\n"
OUTGOING_OPTION = ("--outgoing", "Type=W")


def write_export(path, month, code):
    path.write_text(
        f"{HEADER}2026-{month}-03,TX{month}00001,D,{code},50.00\n"
        f"2026-{month}-04,TX{month}00002,W,Rent,20.00\n"
    )
    return path


def test_saved_profile_keeps_its_outgoing_values(stack, directory):
    network = start_network(stack, directory, 0, currency="EUR")
    client = network.create_client("client")
    code = client.run_command("wallet", "balance")["payment_code"]
    october = write_export(directory / "october.csv", 10, code)
    save_profile(network, october, *OUTGOING_OPTION)
    network.run_command("deposit", "--csv", october)
    require_condition(client.get_balance() == 50 * UNITS_PER_EURO, "the first file is credited")

    # The guide advises this step for any file with a new title, type or shape.
    november = write_export(directory / "november.csv", 11, code)
    save_profile(network, november, *(OUTGOING_OPTION if IS_CONTROL else ()))
    outcome = network.try_command("deposit", "--csv", november)
    assert_no_bug(
        outcome.exit_status == 0 and client.get_balance() != 100 * UNITS_PER_EURO,
        f"the import ends with status {outcome.exit_status}, new_count "
        f"{outcome.output.get('new_count')} and outgoing_count "
        f"{outcome.output.get('outgoing_count')}",
    )
