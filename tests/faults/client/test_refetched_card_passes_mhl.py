"""Regression: `get --update --mhl` fails for good once a card's directory was deleted and is
fetched again.

The output's history refers to a generation that only the deleted directory had.
In the control, only the card's clip is deleted.
"""

import shutil

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file


def test_refetched_card_passes_mhl(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    clip = write_random_file(directory / "camera/a1.mov")
    client.run_command("put", clip.parent)
    client.run_command("get", "camera", directory / "A001", "--mhl")
    client.run_command("put", directory / "A001", "--into", "Film")
    client.run_command("get", "Film", directory / "edit", "--mhl")
    copy = directory / "edit/A001/a1.mov"
    if IS_CONTROL:
        copy.unlink()
    else:
        shutil.rmtree(copy.parent)

    arguments = ("get", "Film", directory / "edit", "--update", "--mhl")
    errors = [client.try_command(*arguments).output.get("error") for _ in range(2)]
    require_condition(copy.read_bytes() == clip.read_bytes(), "the clip is restored")
    assert_no_bug(any(errors), f"the errors of two updates: {errors}")
