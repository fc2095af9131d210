"""The report of `verify NAME` names the upload that was checked, also after `rename`.

In the control, the upload has had its name from the start.
"""

import csv

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips


def test_report_names_renamed_upload(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    first_card = write_clips(directory / ("Day1" if IS_CONTROL else "first/CARD_A"), "A001.mov")
    client.run_command("put", first_card)
    if not IS_CONTROL:
        client.run_command("rename", "CARD_A", "Day1")
    client.run_command("put", write_clips(directory / "second/CARD_A", "A001.mov"))

    client.run_command("verify", "Day1", "--report", directory / "report.csv")
    with (directory / "report.csv").open(encoding="utf-8-sig") as file:
        names = {row["upload"] for row in csv.DictReader(file)}
    assert_no_bug(names != {"Day1"}, f"the report of `verify Day1` is about {names}")
