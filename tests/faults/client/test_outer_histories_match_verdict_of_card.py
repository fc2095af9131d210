"""A directory's verdict agrees with the ASC MHL histories above it.

- `test_moved_history_meets_reference`: the day's history names that of `A001`, and the intact card
  has since moved to `A001/CARD`. In the control, the card is renamed to `CARD`.
- `test_damaged_history_denies_verdict_of_subdirectory`: a clip has decayed, and the card's history
  is damaged too. In the control, only the clip is.
"""

import hashlib

import pytest

from harness.cards import invert_byte, start_devnet
from harness.fault_test import (
    IS_CONTROL,
    assert_no_bug,
    describe_outcome,
    require_condition,
)
from harness.footage import write_random_file

BASE58_DIGITS = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
GENERATION = "ascmhl/0001.mhl"


def compute_c4(data):
    value = int.from_bytes(hashlib.sha512(data).digest())
    return "c4" + "".join(BASE58_DIGITS[value // 58**power % 58] for power in range(87, -1, -1))


def write_history(root, body):
    text = f"<hashlist version='2.0'>{body}</hashlist>".encode()
    (root / "ascmhl").mkdir()
    (root / GENERATION).write_bytes(text)
    (root / "ascmhl/ascmhl_chain.xml").write_text(
        "<ascmhldirectory><hashlist><path>0001.mhl</path>"
        f"<c4>{compute_c4(text)}</c4></hashlist></ascmhldirectory>"
    )


def write_card(card):
    clip = write_random_file(card / "DCIM/a.mov", 100_000)
    digest = hashlib.md5(clip.read_bytes()).hexdigest()
    write_history(
        card,
        "<hashes><hash><path size='100000'>DCIM/a.mov</path>"
        f"<md5 action='original'>{digest}</md5></hash></hashes>",
    )
    return clip


def write_day_history(card, hash_format):
    text = (card / GENERATION).read_bytes()
    digest = compute_c4(text) if hash_format == "c4" else hashlib.md5(text).hexdigest()
    write_history(
        card.parent,
        f"<references><hashlistreference><path>{card.name}/{GENERATION}</path>"
        f"<{hash_format}>{digest}</{hash_format}></hashlistreference></references>",
    )


@pytest.mark.slow
def test_moved_history_meets_reference(stack, directory):
    client = start_devnet(stack, directory).client
    day = directory / "Day"
    write_card(day / "A001")
    write_day_history(day / "A001", "c4")
    card = (day / "A001").rename(day / "CARD")
    if not IS_CONTROL:
        (day / "A001").mkdir()
        card = card.rename(day / "A001/CARD")
    require_condition(client.run_command("put", day, "--verify")["safe_to_erase"], "Day is safe")

    outcome = client.try_command("put", card, "--verify")
    assert_no_bug(not outcome.output.get("safe_to_erase"), f"{outcome.output.get('error')}")


@pytest.mark.parametrize(
    "damage",
    [
        "absent_generation",
        *(
            pytest.param(damage, marks=pytest.mark.slow)
            for damage in ("empty_generation", "md5_reference")
        ),
    ],
)
def test_damaged_history_denies_verdict_of_subdirectory(stack, directory, damage):
    client = start_devnet(stack, directory).client
    card = directory / "Day/A001"
    invert_byte(write_card(card), 500)
    if damage == "md5_reference":
        write_day_history(card, "md5")
    if not IS_CONTROL:
        if damage == "absent_generation":
            (card / GENERATION).unlink()
        elif damage == "empty_generation":
            (card / GENERATION).write_bytes(b"")
        else:
            (card / "ascmhl").rename(directory / "removed")
    whole = client.try_command("put", card, "--verify")
    require_condition(not whole.output.get("safe_to_erase"), "the whole card is refused")

    outcome = client.try_command("put", card / "DCIM", "--verify")
    assert_no_bug(
        outcome.output.get("safe_to_erase"),
        f"A001: {describe_outcome(whole)}; A001/DCIM: {describe_outcome(outcome)}",
    )
