"""`put --copy-to` is killed after its copy, and the content of the card's path then changes."""

import os
import subprocess

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_clips, write_random_file

TAKE_SIZE = 3 * MIB


@pytest.fixture
def client(stack, directory):
    return stack.enter_context(run_devnet(directory / "network", 7)).client


def kill_after_copy(client, arguments):
    command = client.build_command(*arguments, "--bwlimit", "64K")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        is_copied = any("can be removed" in line for line in process.stderr)
        process.kill()
    require_condition(is_copied, "the card is copied")


def extend_take(card):
    """The header of a WAV or QuickTime file states the size of its data."""
    with (card / "SOUND/take1.wav").open("r+b") as file:
        file.write(b"another header")
        file.seek(0, os.SEEK_END)
        file.write(os.urandom(MIB))


def add_take(card):
    write_random_file(card / "take2.wav")


def rename_and_add_take(card):
    (card / "SOUND").rename(card / "DAY1")
    add_take(card)


def extend_and_rename_take(card):
    extend_take(card)
    (card / "SOUND").rename(card / "DAY1")


@pytest.mark.parametrize("change_card", [extend_take, rename_and_add_take, extend_and_rename_take])
def test_changed_card_is_not_taken_for_another_card(client, directory, change_card):
    """In the control, the card only gets a further file."""
    card = write_clips(directory / "CARD", "SOUND/take1.wav", size=TAKE_SIZE)
    arguments = ("put", card, "--copy-to", directory / "ssd", "--verify")
    kill_after_copy(client, arguments)
    (add_take if IS_CONTROL else change_card)(card)
    client.run_command("put", card, "--dry-run")
    card.rename(directory / "removed")
    outcome = client.try_command(*arguments)
    assert_no_bug(outcome.output["safe_to_erase"], f"the resumed put: {describe_outcome(outcome)}")
    require_condition(outcome.get_error_code() == "source_changed", "put reports the change")


def test_second_update_keeps_upload_of_first_card(client, directory):
    """In the control, the second card has its own name."""
    card = write_clips(directory / "CARD", "take1.wav", size=TAKE_SIZE)
    arguments = ("put", card, "--copy-to", directory / "ssd", "--update", "--verify")
    kill_after_copy(client, arguments)
    card.rename(directory / "first")
    write_clips(card, "take2.wav", size=TAKE_SIZE)
    client.run_command(*arguments, *(("--name", "second") if IS_CONTROL else ()))
    card.rename(directory / "second")
    states = [entry["state"] for entry in client.run_command("ls")["entries"]]
    outcome = client.try_command(*arguments)
    match_count = len(client.run_command("find", "take1.wav")["entries"])
    assert_no_bug(
        match_count == 0,
        f"ls has the states {states}; the resumed put: {describe_outcome(outcome)}; "
        f"{match_count} uploads have the first card's take1.wav",
    )
