"""Regression: `reconcile` accepts a payout file whose reference 2027-01 a Spanish spreadsheet has
rewritten as "ene-27". `payout --reference 2027-01` then records a new payout instead of printing
the old one. In the control the spreadsheet is English.
"""

import shutil

from harness.administration import restore_on_empty_disk
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import write_random_file
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.programs import Json, wait_until

AUDIT_OPTIONS = ("--audit-interval", "0.05s")


def record_payout(network: LedgerNetwork, reference: str) -> Json:
    wait_until(lambda: network.run_command("payout", "--dry-run")["items"], 240, "nodes earn")
    return network.run_command("payout", "--reference", reference)


def test_reconcile_detects_localized_date_reference(directory):
    parameters = {"epoch_s": 1, "price_floor": 10**6, "price_ceiling": 10**7}
    with create_ledger_network(directory, **parameters) as network:
        network.start_ledgers(*AUDIT_OPTIONS)
        network.add_nodes(7)
        client = network.create_client("client", 10**9)
        client.run_command("put", write_random_file(directory / "clip", 1000))
        network.run_command("backup", directory / "backup")
        paths = [directory / "2027-01.csv", directory / "2027-02.csv"]
        for path in paths:
            shutil.copy(record_payout(network, path.stem)["file"], path)
        date = "Jan-27" if IS_CONTROL else "ene-27"
        paths[0].write_text(paths[0].read_text().replace("2027-01", date))

        restore_on_empty_disk(network, directory / "backup")
        network.start_ledgers(*AUDIT_OPTIONS)
        if network.try_command("reconcile", "--last-payout", "2027-02", *paths).exit_status != 0:
            log_message(f"reconcile refuses the reference {date}")
            return
        number = record_payout(network, "2027-01")["number"]
        assert_no_bug(
            number != 1, f"reconcile accepts {date}; reference 2027-01 is now payout {number}"
        )
