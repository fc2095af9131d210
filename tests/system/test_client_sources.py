"""Cards to which an operating system writes, and commands as sources."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.devnet import Client
from harness.drive_image import UnprivilegedClient
from harness.footage import MIB, describe_tree, write_clips
from harness.programs import wait_until

METADATA_PATHS = (".DS_Store", ".fseventsd/log", "Clips/._a.mov", "Clips/Thumbs.db")


def test_system_metadata_during_an_upload_denies_nothing(client: Client, tmp_path: Path) -> None:
    card = write_clips(tmp_path / "A001", "Clips/a.mov", size=3 * MIB)
    with client.start_command("put", card, "--verify", "--bwlimit", "2M") as process:

        def write_metadata() -> bool:
            write_clips(card, *METADATA_PATHS)
            return process.poll() is not None

        wait_until(write_metadata, 120, "put has ended")
    assert process.returncode == 0


@pytest.mark.parametrize("options", [(), ("--into", "Film")])
def test_system_metadata_makes_no_second_copy(
    client: Client, tmp_path: Path, options: tuple[str, ...]
) -> None:
    balance = client.get_balance()
    card = write_clips(tmp_path / "A001", "Clips/a.mov")
    link = client.run_command("put", card, *options)["link"]
    result = client.run_command("put", write_clips(card, *METADATA_PATHS), "--verify", *options)
    assert result["link"] == link
    assert result["erase_check"] == "passed"
    assert [item["reason"] for item in result["skipped"]] == ["system_metadata"] * 4
    (entry,) = client.run_command("ls")["entries"]
    assert entry["cost"] == balance - client.get_balance()
    assert client.run_command("put", write_clips(card, "Clips/a.mov"), *options)["link"] != link


def test_unreadable_content_is_not_called_metadata(client: Client, tmp_path: Path) -> None:
    card = write_clips(tmp_path / "A001", "a.mov", ".TemporaryItems/folders.502/b.mov", size=MIB)
    (card / ".TemporaryItems/folders.502").chmod(0)
    result = UnprivilegedClient(client.home).run_command("put", card, "--verify")
    (card / ".TemporaryItems/folders.502").chmod(0o700)
    assert [item["reason"] for item in result["skipped"]] == ["system_directory"]
    assert client.run_command("ls")["entries"][0]["verdict"]["skipped_count"] == 1


def test_command_gets_its_arguments_and_standard_input(client: Client, tmp_path: Path) -> None:
    arguments = ["--json", "--", "-", "", "a b", "$HOME", "[a,b]", "get", "--help"]
    command = ["sh", "-c", 'printf "%s\\n" "$@"; cat', "sh", *arguments]
    content = os.urandom(2 * MIB)
    put = ("put", "--name", "dump", "--stdin-from-command", "--", *command)
    outcome = client.try_command(*put, stdin=content)
    assert outcome.exit_status == 0 and "warning" not in outcome.stderr
    client.run_command("get", "dump", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == "\n".join([*arguments, ""]).encode() + content


@pytest.mark.parametrize(
    ("program", "expected"), [("false", "status 1"), ("true", "empty"), ("absent", "cannot run")]
)
def test_command_without_output_costs_nothing(client: Client, program: str, expected: str) -> None:
    result = client.try_command("put", "--stdin-from-command", "--", program).output
    assert expected in result["error"]["message"]
    assert result["paid_amount"] == 0 and "link" not in result


def test_failed_put_stops_its_command(client: Client) -> None:
    """The command shares stderr, so that pipe ends only once the command has."""
    script = f"import os, time; os.write(1, bytes({MIB})); time.sleep(600)"
    put = ("put", "--size", "1", "--stdin-from-command", "--", sys.executable, "-c", script)
    process = subprocess.run(client.build_command(*put), capture_output=True, timeout=60)
    assert process.returncode == 1 and b"--size" in process.stderr


@pytest.mark.parametrize("options", [(), ("--mhl",), ("--include", "*.mov")])
def test_repeated_get_confirms_only_an_equal_output(
    client: Client, tmp_path: Path, options: tuple[str, ...]
) -> None:
    client.run_command("put", write_clips(tmp_path / "A001", "Clips/a.mov", "b.wav"))
    get = ("get", "A001", copy := tmp_path / "copy", *options)
    file_count = client.run_command(*get)["file_count"]
    assert client.run_command(*get)["existing_file_count"] == file_count

    expected = describe_tree(write_clips(copy, "Clips/edit.xml"))
    assert client.try_command(*get).get_error_code() == "already_exists"
    assert describe_tree(copy) == expected
    (copy / "Clips/edit.xml").replace(copy / "Clips/a.mov")
    assert client.try_command(*get).get_error_code() == "already_exists"
    assert describe_tree(copy)["Clips/a.mov"] == expected["Clips/edit.xml"]
