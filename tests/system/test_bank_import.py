"""`deposit --statement` and the profiles of `deposit --csv`, as a treasurer runs them."""

import os
import shlex
import time
from pathlib import Path

import pytest

from harness import programs
from harness.administration import restore_on_empty_disk
from harness.bank_exports import UNITS_PER_EURO, save_profile
from harness.ledger import create_ledger_network

# Each has one transfer of EUR 50. Its date is today, in the directives of strftime.
STATEMENTS = {
    "camt.xml": """<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"><BkToCstmrStmt><Stmt>
<Ntry><Amt Ccy="EUR">50.00</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>
<BookgDt><Dt>%Y-%m-%d</Dt></BookgDt><AcctSvcrRef>{id}</AcctSvcrRef>
<NtryDtls><TxDtls><RmtInf><Ustrd>{code}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>
</Stmt></BkToCstmrStmt></Document>""",
    "mt940.sta": ":20:1\r\n:25:202051\r\n:28C:1\r\n:60F:C%y%m%dEUR0,\r\n"
    ":61:%y%m%dC50,NTRFNONREF//{id}\r\n:86:{code}\r\n:62F:C%y%m%dEUR50,\r\n-\r\n",
    "statement.ofx": "OFXHEADER:100\n\n<OFX><BANKMSGSRSV1><STMTTRNRS><STMTRS><CURDEF>EUR"
    "<BANKTRANLIST><STMTTRN><TRNTYPE>XFER<DTPOSTED>%Y%m%d<TRNAMT>50.00<FITID>{id}<MEMO>{code}"
    "</STMTTRN></BANKTRANLIST></STMTRS></STMTTRNRS></BANKMSGSRSV1></OFX>",
}
CSV = "Date,Transaction ID,Text,Amount,Status\n%Y-%m-%d,{id},{code},50.00,Booked\n"


class Treasurer:
    """Imports files whose transfers go to one new account."""

    def __init__(self, network):
        self.network = network
        self.client = network.create_client("client")
        self.code = self.client.run_command("wallet", "balance")["payment_code"]

    def write_file(self, name, template, transfer_id="T1"):
        path = self.network.directory / name
        path.write_text(time.strftime(template).format(id=transfer_id, code=self.code))
        return path

    def import_file(self, path, *arguments):
        """Returns the exit status and the status of each row."""
        option = "--csv" if path.suffix == ".csv" else "--statement"
        outcome = self.network.try_command("deposit", option, path, *arguments)
        return outcome.exit_status, [row["status"] for row in outcome.output["deposits"]]

    def get_euros(self):
        return self.client.get_balance() / UNITS_PER_EURO


@pytest.fixture
def treasurer(tmp_path):
    with create_ledger_network(tmp_path, currency="EUR") as network:
        network.start_ledgers()
        yield Treasurer(network)


def test_transfer_is_credited_once_in_all_formats(treasurer):
    paths = [treasurer.write_file(name, template) for name, template in STATEMENTS.items()]
    paths.append(treasurer.write_file("export.csv", CSV))
    save_profile(treasurer.network, paths[-1], "--settled", "Status=Booked")
    assert treasurer.import_file(paths[0], "--dry-run") == (0, ["new"])
    assert treasurer.get_euros() == 0
    assert treasurer.import_file(paths[0]) == (0, ["new"])
    assert [treasurer.import_file(path) for path in paths] == [(0, ["recorded"])] * 4
    assert treasurer.get_euros() == 50
    treasurer.network.run_command("check")


def test_treasurer_decides_on_similar_transfer_with_another_id(treasurer):
    camt, mt940, ofx = (
        treasurer.write_file(name, template, f"T{index}")
        for index, (name, template) in enumerate(STATEMENTS.items())
    )
    assert treasurer.import_file(camt) == (0, ["new"])
    assert [treasurer.import_file(path) for path in (mt940, ofx)] == [(1, ["refused"])] * 2
    assert treasurer.import_file(mt940, "--recorded-rows", "all") == (0, ["recorded"])
    assert treasurer.import_file(ofx, "--new-rows", 1) == (0, ["new"])
    assert [treasurer.import_file(path) for path in (camt, mt940, ofx)] == [(0, ["recorded"])] * 3
    assert treasurer.get_euros() == 100


def test_proposed_command_saves_a_profile_for_later_exports(treasurer):
    path = treasurer.write_file("Anna's bank.csv", CSV)
    outcome = treasurer.network.try_command("deposit", "--csv", path)
    command = outcome.output["proposed_command"]
    assert (outcome.exit_status, command in outcome.stderr) == (1, True)
    preview = treasurer.network.run_command(*shlex.split(command)[1:])
    assert (preview["new_amount"], treasurer.get_euros()) == (50 * UNITS_PER_EURO, 0)
    later = treasurer.write_file("later.csv", CSV + "%Y-%m-%d,T2,{code},7.00,On hold\n")
    assert treasurer.import_file(later) == (1, ["new", "refused"])
    assert treasurer.import_file(path) == (0, ["recorded"])
    assert treasurer.get_euros() == 50


def test_profile_is_not_saved_with_an_open_question_or_a_dry_run(treasurer):
    command = ("deposit", "--csv", treasurer.write_file("export.csv", CSV))
    save = (*command, "--save-profile", "bank")
    assert treasurer.network.try_command(*save).exit_status == 2
    treasurer.network.run_command(*save, "--all-settled", "--dry-run")
    assert treasurer.network.try_command(*command).get_error_code() == "not_found"


def test_backup_keeps_profiles(treasurer, tmp_path):
    path = treasurer.write_file("export.csv", CSV)
    save_profile(treasurer.network, path, "--all-settled")
    treasurer.network.run_command("backup", tmp_path / "backup")
    restore_on_empty_disk(treasurer.network, tmp_path / "backup")
    assert treasurer.import_file(path) == (0, ["new"])


@pytest.mark.skipif("PREVIOUS_BIN" not in os.environ, reason="needs an earlier release")
@pytest.mark.parametrize("columns", [("Transaction ID",), ("Date", "Text")])
def test_rows_of_previous_release_are_not_credited_again(tmp_path, monkeypatch, columns):
    monkeypatch.setattr(programs, "PROGRAM_DIRECTORY", Path(os.environ["PREVIOUS_BIN"]))
    with create_ledger_network(tmp_path, currency="EUR") as network:
        network.start_ledgers()
        treasurer = Treasurer(network)
        export = treasurer.write_file("export.csv", CSV)
        assert treasurer.import_file(export, "--reference-column", *columns) == (0, ["new"])
        monkeypatch.undo()
        paths = [treasurer.write_file(name, text, "X1") for name, text in STATEMENTS.items()]
        outcome = network.try_command("deposit", "--statement", paths[0])
        assert outcome.get_error_code() == "unsupported_version"

        network.start_ledgers()
        assert [treasurer.import_file(path) for path in paths] == [(1, ["refused"])] * 3
        export = treasurer.write_file("export.csv", CSV + "%Y-%m-%d,T2,{code},50.00,Booked\n")
        save_profile(network, export, "--all-settled")
        assert treasurer.import_file(export) == (0, ["recorded", "new"])
        assert treasurer.get_euros() == 100
