"""The command that `ls` suggests for an unfinished upload has the options of that upload."""

import os
import shlex
import subprocess

from harness.footage import write_clips
from harness.formats import execute_sql
from harness.programs import IS_WINDOWS_CLIENT, WINDOWS_CLIENT, to_client_path, wait_until

PRIVATE_NAMES = ("private.mov", "-it's $HOME.mov", "two\nlines's.mov")
if IS_WINDOWS_CLIENT:
    PRIVATE_NAMES = ("private.mov", "-it's A&B.mov", "take (2)^!.mov")


def interrupt_upload(client, card, *options):
    """Returns the entry of `ls` for the upload."""
    command = client.build_command("put", card, *options, "--bwlimit", "100K")
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(
                lambda: any(entry["cost"] for entry in client.run_command("ls")["entries"]),
                30,
                "the upload has paid for a chunk",
            )
        finally:
            process.kill()
    [entry] = client.run_command("ls")["entries"]
    assert entry["state"] == "unfinished"
    return entry


def read_hint(client):
    listing = subprocess.run(client.build_command("ls"), capture_output=True, text=True, check=True)
    return listing.stdout.partition("to resume, ")[2].strip()


def write_card(card):
    card.mkdir()
    for name in ("clip.mov", *PRIVATE_NAMES):
        (card / name).write_bytes(os.urandom(3 << 20))
    return card


def test_hint_keeps_exclusions_and_project(client, tmp_path):
    card = write_card(tmp_path / "Ann's card")
    options = ["--name", "A001", "--into", "Film/Day09"]
    for name in PRIVATE_NAMES:
        options += ["--exclude", name]
    options += ["--verify", "--max-total", "100000"]
    entry = interrupt_upload(client, card, *options)
    script = f"{shlex.join(map(str, client.build_command()))} {read_hint(client)}"
    command = ["bash", "-c", script]
    if IS_WINDOWS_CLIENT:
        prefix = f'"{to_client_path(WINDOWS_CLIENT)}" --home "{client.home}"'
        (tmp_path / "resume.bat").write_text(f"{prefix} {read_hint(client)}\r\n")
        command = ["wine", "cmd", "/c", to_client_path(tmp_path / "resume.bat")]
    resumed = subprocess.run(command, capture_output=True, text=True, check=True)
    assert "SAFE TO ERASE" in resumed.stdout
    paths = [item["path"] for item in client.run_command("ls", "Film/Day09")["entries"]]
    assert paths == ["A001", "A001/clip.mov"]
    assert [item["state"] for item in client.run_command("ls")["entries"]] == ["saved"]
    assert entry["resume_arguments"] == ["put", to_client_path(card), *options]


def test_unknown_options_give_no_command(client, tmp_path):
    interrupt_upload(client, write_card(tmp_path / "card"), "--exclude", "private.mov")
    execute_sql(client.home / "state.sqlite", "UPDATE unfinished_uploads SET options = NULL")
    assert "resume_arguments" not in client.run_command("ls")["entries"][0]
    assert read_hint(client).startswith("repeat the command")


def test_upload_without_options_has_plain_hint(client, tmp_path):
    card = write_card(tmp_path / "card")
    interrupt_upload(client, card)
    quote = '"' if IS_WINDOWS_CLIENT else "'"
    assert read_hint(client) == f"put {quote}{to_client_path(card)}{quote}"


def test_later_exclusion_withdraws_the_earlier_command(client, tmp_path):
    card = write_clips(tmp_path / "card", "clip.mov")
    # It is read first, so the two attempts share too few chunks to be merged.
    write_clips(card, "audition.mov", size=30 << 20)
    interrupt_upload(client, card)
    client.run_command("put", card, "--exclude", "audition.mov")
    entries = client.run_command("ls")["entries"]
    assert [entry["state"] for entry in entries] == ["saved", "unfinished"]
    assert "resume_arguments" not in entries[1]
    assert read_hint(client).startswith("repeat the command")


def test_upload_that_began_with_system_metadata_keeps_it(client, tmp_path):
    card = write_card(tmp_path / "card")
    (card / "._clip.mov").write_bytes(os.urandom(4096))
    size = interrupt_upload(client, card)["bytes"] + 4096
    execute_sql(client.home / "state.sqlite", f"UPDATE unfinished_uploads SET size = {size}")
    assert client.run_command("put", card, "--verify")["bytes"] == size
    assert [entry["state"] for entry in client.run_command("ls")["entries"]] == ["saved"]
