"""A card is not SAFE TO ERASE if it lacks the history that the history above it refers to.

An interrupted copy of a day has a truncated clip, and lacks the card's own `ascmhl`.
In the control, the source is the day instead of the card.
"""

import os
import shutil

import pytest

from harness.cards import start_devnet, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


@pytest.mark.slow
def test_history_above_source_requires_nested_history(stack, directory):
    client = start_devnet(stack, directory).client
    client.run_command("put", write_camera_card(directory / "A001", "a.mov", 300_000))
    client.run_command("get", "A001", directory / "first/Day/A001", "--mhl")
    client.run_command("put", directory / "first/Day")
    day = directory / "second/Day"
    client.run_command("get", "Day", day, "--mhl")
    shutil.rmtree(day / "A001/ascmhl")
    os.truncate(next(day.rglob("a.mov")), 1000)

    source = day if IS_CONTROL else day / "A001"
    outcome = client.try_command("put", source, "--into", "Film", "--verify")
    is_safe = outcome.output.get("safe_to_erase")
    assert_no_bug(is_safe, f"{describe_outcome(outcome)}, safe_to_erase={is_safe}")
