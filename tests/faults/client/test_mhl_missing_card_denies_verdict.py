"""Regression: SAFE TO ERASE although a card that the ASC MHL history references is absent.

In the control, the card stays in the source.
"""

import shutil

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file


def test_mhl_missing_card_denies_verdict(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    # A second account writes the histories, so the first never stores the removed card.
    offloader = devnet.create_client(directory / "offloader")
    for path in ("A001/a1.mov", "B001/b1.mov", "B001/b2.mov"):
        write_random_file(directory / "cards" / path)
    link = offloader.run_command("put", directory / "cards")["link"]
    source = directory / "Day02"
    for card in ("A001", "B001"):
        offloader.run_command("get", f"{link}/{card}", source / card, "--mhl")
    offloader.run_command("get", link, source, "--update", "--mhl")
    generation = next((source / "ascmhl").glob("*.mhl")).read_text()
    require_condition("B001/" in generation, "the history of Day02 names B001")
    if not IS_CONTROL:
        shutil.rmtree(source / "B001")

    outcome = devnet.client.try_command("put", source, "--verify")
    is_safe = outcome.output.get("safe_to_erase")
    state = "present" if IS_CONTROL else "absent"
    if IS_CONTROL:
        require_condition(is_safe, "the complete source is safe to erase")
    assert_no_bug(
        bool(is_safe) and not IS_CONTROL,
        f"B001 is {state}; safe_to_erase={is_safe}, exit status {outcome.exit_status}, "
        f"mhl_verified_count={outcome.output.get('mhl_verified_count')} of 3",
    )
