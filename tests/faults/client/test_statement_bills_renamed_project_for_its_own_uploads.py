"""`wallet statement` bills a renamed upload's payments to the next upload that had its name.

In the control, the second upload starts with another name.
"""

import pytest

from harness.cards import write_camera_card
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB


@pytest.mark.parametrize("variant", ["card_label", "project"])
def test_statement_bills_renamed_project_for_its_own_uploads(stack, directory, variant):
    client = stack.enter_context(run_devnet(directory / "network", 7)).client
    expected_amounts = {}
    for index, (new_name, size) in enumerate([("Wedding", 9 * MIB), ("Commercial", MIB)]):
        name = f"CARD{index}" if IS_CONTROL else "CARD"
        card = write_camera_card(directory / f"reader{index}" / name, "CLIP0001.MP4", size)
        options = ["--into", f"{name}/Day01"] if variant == "project" else []
        balance = client.get_balance()
        client.run_command("put", card, *options)
        client.run_command("rename", name, new_name)
        expected_amounts[new_name] = client.get_balance() - balance

    rows = client.run_command("wallet", "statement", "--by", "project")["entries"]
    amounts = {row["project"]: row["amount"] for row in rows if row["kind"] == "payment"}
    assert_no_bug(
        any(amounts.get(name, amount) != amount for name, amount in expected_amounts.items()),
        f"the statement has {amounts}, but the balance changed by {expected_amounts}",
    )
