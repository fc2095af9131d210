"""Regression: a newer history of a card hides that a clip contradicts the older history above it.

In the control, the card gets no history of its own.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_mhl_inner_history_hides_no_damage(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    # A second account stands in for the offload tool, so the first never stores the intact clip.
    offloader = devnet.create_client(directory / "offloader")
    write_random_file(directory / "cards/A001/a1.mov")
    write_random_file(directory / "cards/A001/a1.wav")
    source = directory / "Day02"
    link = offloader.run_command("put", directory / "cards")["link"]
    offloader.run_command("get", link, source, "--include", "*.mov", "--mhl")
    with (source / "A001/a1.mov").open("r+b") as clip:
        clip.write(bytes(512))
    options = ("--update", "--include", "*.wav", *([] if IS_CONTROL else ["--mhl"]))
    offloader.try_command("get", f"{link}/A001", source / "A001", *options)

    outcome = devnet.client.try_command("put", source, "--verify")
    is_safe = outcome.output["safe_to_erase"]
    assert_no_bug(
        is_safe,
        f"a1.mov contradicts Day02/ascmhl: safe_to_erase={is_safe}, exit status "
        f"{outcome.exit_status}, mhl_verified_count={outcome.output.get('mhl_verified_count')}",
    )
