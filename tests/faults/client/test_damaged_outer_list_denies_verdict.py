"""A decayed clip is safe to erase below a damaged hash list, although its whole card is refused.

- `lost_generation`: the history lacks its chain file and generation 1, which named the clip.
- `escaped_name`, `other_case`: a list is truncated after the clip's complete record, which spells
  the subdirectory's name in another way than the drive.

In the control, generation 1 is present, or the list is complete.
"""

import hashlib

import pytest

from harness.cards import invert_byte, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file

# The name on the drive, and that in the list.
NAMES = {
    "lost_generation": ("Clips", "Clips"),
    "escaped_name": ("Sound & Music", "Sound &amp; Music"),
    "other_case": ("Clips", "CLIPS"),
}


def compute_md5(path):
    return hashlib.md5(path.read_bytes()).hexdigest()


def write_generation(path, listed_path, file):
    path.parent.mkdir(exist_ok=True)
    path.write_text(
        f"<hashlist version='2.0'><hashes><hash><path>{listed_path}</path>"
        f"<md5 action='original'>{compute_md5(file)}</md5></hash></hashes></hashlist>"
    )


@pytest.mark.slow
@pytest.mark.parametrize("damage", NAMES)
def test_damaged_outer_list_denies_verdict(stack, directory, damage):
    client = start_devnet(stack, directory).client
    card = directory / "A001"
    name, listed_name = NAMES[damage]
    clip = write_random_file(card / name / "a.mov", 100_000)
    if damage == "lost_generation":
        if IS_CONTROL:
            write_generation(card / "ascmhl/0001.mhl", f"{listed_name}/a.mov", clip)
        write_generation(card / "ascmhl/0002.mhl", "b.wav", write_random_file(card / "b.wav", 1000))
    else:
        (card / "A001.mhl").write_text(
            f"<hashlist version='1.1'><hash><file>{listed_name}/a.mov</file><size>100000</size>"
            f"<md5>{compute_md5(clip)}</md5></hash>" + ("</hashlist>" if IS_CONTROL else "")
        )
    invert_byte(clip, 500)
    whole = client.try_command("put", card, "--verify")
    require_condition(not whole.output.get("safe_to_erase"), "the whole card is refused")

    outcome = client.try_command("put", card / name, "--verify")
    assert_no_bug(
        outcome.output.get("safe_to_erase"),
        f"A001: {describe_outcome(whole)}; A001/{name}: {describe_outcome(outcome)}",
    )
