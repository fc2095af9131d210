"""Regression: a repeated `put --into` cannot store the lost root of a project again once it is
renamed.

In the control, the project keeps its name.
"""

import base64

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.formats import corrupt_all_copies

NO_RETRIES = ("--retry-for", 0)
MIRROR_OFFSET = 71


def test_renamed_project_is_stored_again(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    card = write_random_file(directory / "A001/a1.mov").parent
    link = client.run_command("put", card, "--into", "Untitled/Day01", "--verify")["link"]
    name = "Untitled" if IS_CONTROL else "Film"
    if not IS_CONTROL:
        client.run_command("rename", "Untitled", name)
    link_bytes = base64.urlsafe_b64decode(link.removeprefix("lark2"))
    corrupt_all_copies(
        devnet.directory, [link_bytes[:32], link_bytes[MIRROR_OFFSET : MIRROR_OFFSET + 32]]
    )

    put = client.try_command("put", card, "--into", f"{name}/Day01", *NO_RETRIES)
    get = client.try_command("get", name, directory / "copy", *NO_RETRIES)
    assert_no_bug(
        put.exit_status != 0 or get.exit_status != 0,
        f"the repeated put: {describe_outcome(put)}; get: {describe_outcome(get)}",
    )
