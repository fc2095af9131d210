"""Regression: a repeated `put --into` does not store the lost manifest chunks of the project again.

In the control, the card is saved without --into.
"""

import base64

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.formats import corrupt_all_copies

NO_RETRIES = ("--retry-for", 0)
MIRROR_OFFSET = 71


def test_repeated_put_into_stores_project_manifest(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    card = write_random_file(directory / "A001/a1.mov").parent
    arguments = ("put", card, *([] if IS_CONTROL else ["--into", "Film/Day01"]))
    link = client.run_command(*arguments, "--verify")["link"]
    link_bytes = base64.urlsafe_b64decode(link.removeprefix("lark2"))
    root_address, mirror_address = link_bytes[:32], link_bytes[MIRROR_OFFSET : MIRROR_OFFSET + 32]

    corrupt_all_copies(devnet.directory, [mirror_address])
    first_put = client.try_command(*arguments)
    missing_count = client.try_command("verify", link, *NO_RETRIES).output["missing_count"]
    corrupt_all_copies(devnet.directory, [root_address, mirror_address])
    second_put = client.try_command(*arguments)
    get = client.try_command("get", link, directory / "copy", *NO_RETRIES)
    assert_no_bug(
        first_put.exit_status == 0 and missing_count > 0,
        f"mirror lost: put exits with {first_put.exit_status}, then {missing_count} missing; "
        f"root and mirror lost: put error {second_put.get_error_code()}, "
        f"get error {get.get_error_code()}",
    )
    assert_no_bug(
        second_put.exit_status != 0 or second_put.output["paid_amount"] > 0 or get.exit_status != 0,
        f"root and mirror lost: put prints {second_put.output}, get error {get.get_error_code()}",
    )
