"""A decayed clip is safe to erase below an ASC MHL history that cannot be used.

The whole card is refused, but its subdirectory is not.

- `escaped_name`, `decomposed_name`, `other_case`: the chain file is absent, and the intact
  generation spells the subdirectory's name in another way than the drive.
- `empty_files`: the chain file and the generation are both empty, as after a power failure.
- `truncated_files`: both end after 40 bytes.

In the control, the history is intact.
"""

import hashlib
import unicodedata

import pytest

from harness.cards import invert_byte, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file

BASE58_DIGITS = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
GENERATION = "ascmhl/0001.mhl"
CHAIN = "ascmhl/ascmhl_chain.xml"
# The name on the drive, and that in the generation.
NAMES = {
    "escaped_name": ("Sound & Music", "Sound &amp; Music"),
    "decomposed_name": (unicodedata.normalize("NFD", "Köln"), "Köln"),
    "other_case": ("Clips", "CLIPS"),
    "empty_files": ("DCIM", "DCIM"),
    "truncated_files": ("DCIM", "DCIM"),
}


def compute_c4(data):
    value = int.from_bytes(hashlib.sha512(data).digest())
    return "c4" + "".join(BASE58_DIGITS[value // 58**power % 58] for power in range(87, -1, -1))


def write_history(root, body):
    text = f"<hashlist version='2.0'>{body}</hashlist>".encode()
    (root / "ascmhl").mkdir()
    (root / GENERATION).write_bytes(text)
    (root / CHAIN).write_text(
        "<ascmhldirectory><hashlist><path>0001.mhl</path>"
        f"<c4>{compute_c4(text)}</c4></hashlist></ascmhldirectory>"
    )


@pytest.mark.slow
@pytest.mark.parametrize("has_day_history", [False, True], ids=["card", "day"])
@pytest.mark.parametrize("damage", NAMES)
def test_unusable_outer_history_denies_verdict(stack, directory, damage, has_day_history):
    client = start_devnet(stack, directory).client
    card = directory / "Day/A001"
    name, listed_name = NAMES[damage]
    clip = write_random_file(card / name / "a.mov", 100_000)
    write_history(
        card,
        f"<hashes><hash><path size='100000'>{listed_name}/a.mov</path><md5 action='original'>"
        f"{hashlib.md5(clip.read_bytes()).hexdigest()}</md5></hash></hashes>",
    )
    if has_day_history:
        write_history(
            card.parent,
            f"<references><hashlistreference><path>A001/{GENERATION}</path>"
            f"<c4>{compute_c4((card / GENERATION).read_bytes())}</c4>"
            "</hashlistreference></references>",
        )
    invert_byte(clip, 500)
    if not IS_CONTROL and damage.endswith("_files"):
        for path in (card / CHAIN, card / GENERATION):
            path.write_bytes(path.read_bytes()[: 0 if damage == "empty_files" else 40])
    elif not IS_CONTROL:
        (card / CHAIN).unlink()
    whole = client.try_command("put", card, "--verify")
    require_condition(not whole.output.get("safe_to_erase"), "the whole card is refused")

    outcome = client.try_command("put", card / name, "--verify")
    assert_no_bug(
        outcome.output.get("safe_to_erase"),
        f"A001: {describe_outcome(whole)}; A001/{name}: {describe_outcome(outcome)}",
    )
