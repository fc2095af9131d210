"""A label cannot put a formula into a spreadsheet that separates cells by semicolons.

In the control, the label has no semicolon.
"""

import re
import subprocess

from harness.devnet import Client
from harness.earnings import start_earning_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import write_random_file
from harness.programs import build_command, wait_until

# The separator `;`, the text delimiter `"`, UTF-8, and the first row.
IMPORT_FILTER = "--infilter=CSV:59,34,76,1"


def list_formulas(path):
    profile = (path.parent / "profile").as_uri()
    options = [
        f"-env:UserInstallation={profile}",
        "--headless",
        IMPORT_FILTER,
        "--convert-to",
        "fods",
    ]
    subprocess.run(
        ["soffice", *options, path], cwd=path.parent, check=True, stdout=subprocess.DEVNULL
    )
    return re.findall('table:formula="([^"]*)"', path.with_suffix(".fods").read_text())


def test_label_is_no_formula_in_semicolon_spreadsheet(stack, directory):
    network = start_earning_network(stack, directory)
    network.create_client("payer", 10**11).run_command("put", write_random_file(directory / "clip"))
    volunteer = Client(directory / "operator0")
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    label = "=1+1" if IS_CONTROL else "a;=1+1;"
    if network.try_command("label", volunteer.get_account(), label).exit_status != 0:
        log_message(f"the label {label!r} is refused")
        return
    formulas = {}
    for arguments in (("payout", "--reference", "january"), ("accounts", "--csv")):
        path = directory / f"{arguments[0]}.csv"
        command = build_command("larkspur-ledger", "--dir", network.ledger_directory, *arguments)
        path.write_bytes(subprocess.check_output(command))
        formulas[path.name] = list_formulas(path)
    assert_no_bug(any(formulas.values()), f"formulas for the label {label!r}: {formulas}")
