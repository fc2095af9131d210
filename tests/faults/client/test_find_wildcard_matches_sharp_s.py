"""Regression: `?` and `[...]` of `find` do not match a letter whose case folding has two
characters.

In the control, the letter is U+00E9 instead of U+00DF.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_find_wildcard_matches_sharp_s(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    letter = "\u00e9" if IS_CONTROL else "\u00df"
    clip = write_random_file(directory / f"Film/Stra{letter}e.mov")
    devnet.client.run_command("put", clip.parent)
    match_counts = {
        pattern: len(devnet.client.run_command("find", pattern)["entries"])
        for pattern in ("Stra?e.mov", f"Stra[{letter}]e.mov")
    }
    assert_no_bug(0 in match_counts.values(), f"match counts for '{clip.name}': {match_counts}")
