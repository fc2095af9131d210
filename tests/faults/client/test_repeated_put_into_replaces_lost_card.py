"""Regression: a repeated `put --into` exits with 0, but the project keeps the card's lost manifest
chunk.

The card's root directory has a new modification time, so the new manifest has another address.
In the control, the time is unchanged.
"""

import base64
import os

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file
from harness.formats import corrupt_all_copies

NO_RETRIES = ("--retry-for", 0)
MIRROR_OFFSET = 71


def test_repeated_put_into_replaces_lost_card(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    card = write_random_file(directory / "A001/a1.mov").parent
    client.run_command("put", card, "--into", "Film/Day01", "--verify")
    card_link = client.run_command("put", card)["link"]
    link_bytes = base64.urlsafe_b64decode(card_link.removeprefix("lark2"))
    corrupt_all_copies(
        devnet.directory, [link_bytes[:32], link_bytes[MIRROR_OFFSET : MIRROR_OFFSET + 32]]
    )
    damaged_get = client.try_command("get", "Film/Day01/A001", directory / "first", *NO_RETRIES)
    require_condition(damaged_get.exit_status != 0, "the card's manifest chunk is lost")

    if not IS_CONTROL:
        os.utime(card)
    put = client.run_command("put", card, "--into", "Film/Day01")
    location = f"{put['link']}/{put['path']}"
    get = client.try_command("get", location, directory / "second", *NO_RETRIES)
    assert_no_bug(
        get.exit_status != 0,
        f"the repeated put exits with 0, pays {put['paid_amount']} and prints the path "
        f"'{put['path']}'; get of that path: {describe_outcome(get)}",
    )
