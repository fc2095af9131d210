"""Imports bank exports, and compares the credited amounts with the expected ones."""

import os
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from harness.fault_test import assert_no_bug, require_condition
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.programs import Outcome

UNITS_PER_EURO = 10_000_000


@dataclass(frozen=True)
class ImportCase:
    """Bank exports for one new account. CODE in `exports` stands for its payment code.

    The profile is saved with `arguments` and the file `sample`, by default the first export.
    """

    name: str
    exports: tuple[str, ...]
    expected_euros: int
    encoding: str = "utf-8"
    arguments: tuple[str, ...] = ()
    sample: str = ""


def save_profile(network: LedgerNetwork, sample: Path, *arguments: object) -> None:
    """Confirms the layout of the CSV file `sample`, which credits nothing."""
    network.run_command("deposit", "--csv", sample, "--save-profile", "bank", *arguments)


def import_later(network: LedgerNetwork, export: Path, date: str = "2100-01-01") -> Outcome:
    """Imports the CSV file `export` on `date`, by default so late that no row is in the future."""
    environment = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME": f"@{date} 12:00:00",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with mock.patch.dict(os.environ, environment):
        return network.try_command("deposit", "--csv", export)


def check_imports(directory: Path, cases: list[ImportCase]) -> None:
    """Fails if a case credits too much, or too little although each import exits with 0."""
    failures = []
    with create_ledger_network(directory, currency="EUR") as network:
        network.start_ledgers()
        for index, case in enumerate(cases):
            (network.ledger_directory / "bank-profiles.json").unlink(missing_ok=True)
            client = network.create_client(f"client{index}")
            code = client.run_command("wallet", "balance")["payment_code"]
            path, statuses = directory / "export.csv", []
            path.write_bytes(case.exports[0].replace("CODE", code).encode(case.encoding))
            first_import = network.try_command("deposit", "--csv", path)
            if first_import.exit_status == 0 or client.get_balance() != 0:
                failures.append(f"{case.name}: imported without a profile")
            sample = case.sample or case.exports[0]
            path.write_bytes(sample.replace("CODE", code).encode(case.encoding))
            saved = network.try_command(
                "deposit", "--csv", path, "--save-profile", "bank", *case.arguments
            )
            require_condition(
                saved.exit_status == 0 or case.expected_euros == 0,
                f"{case.name}: the profile is saved: {saved.output}",
            )
            for text in case.exports:
                path.write_bytes(text.replace("CODE", code).encode(case.encoding))
                outcome = import_later(network, path)
                statuses.append(outcome.exit_status)
            euros = client.get_balance() / UNITS_PER_EURO
            summary = f"{case.name}: EUR {euros:.2f} for {case.expected_euros}, status {statuses}"
            print(summary)
            if euros > case.expected_euros or (euros < case.expected_euros and not any(statuses)):
                failures.append(summary)
    assert_no_bug(failures, "; ".join(failures) or "all cases are credited or refused")
