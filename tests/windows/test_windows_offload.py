"""Local copies, the daemon and resumption with larkspur.exe. Run by `make test-windows`."""

import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.devnet import Client, run_devnet
from harness.footage import MIB, write_clips
from harness.programs import IS_WINDOWS_CLIENT, to_client_path, wait_until
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

FILE_FLAG_NO_BUFFERING = 0x20000000
RUN_KEY = r"HKCU\Software\Microsoft\Windows\CurrentVersion\Run"
pytestmark = pytest.mark.skipif(not IS_WINDOWS_CLIENT, reason="needs `make test-windows`")


@pytest.fixture
def client(tmp_path: Path) -> Iterator[Client]:
    with run_devnet(tmp_path / "net", 3, group_size=3, standby_count=0) as devnet:
        yield devnet.client


def test_card_and_copy_are_compared_without_buffering(client: Client, tmp_path: Path) -> None:
    card = write_clips(tmp_path / "A001", "a.mov", size=2 * MIB)
    arguments = ("put", card, "--copy-to", tmp_path / "ssd")
    trace = subprocess.run(
        client.build_command(*arguments),
        env=os.environ | {"WINEDEBUG": "-all,trace+file"},
        capture_output=True,
        check=True,
    ).stderr.decode(errors="replace")
    opens = re.findall(r'CreateFileW L"(.*a\.mov)" .* attributes (0x\w+)', trace)
    paths = {path for path, flags in opens if int(flags, 16) & FILE_FLAG_NO_BUFFERING}
    assert {"ssd" in path for path in paths} == {False, True}

    copy = tmp_path / "ssd/A001/a.mov"
    status = copy.stat()
    with copy.open("r+b") as file:
        file.write(b"damaged bytes")
    os.utime(copy, ns=(status.st_atime_ns, status.st_mtime_ns))
    outcome = client.try_command(*arguments)
    assert outcome.exit_status != 0 and not outcome.output["copies"][0]["is_verified"]


def test_copy_to_an_absent_drive_letter_is_refused(client: Client, tmp_path: Path) -> None:
    card = write_clips(tmp_path / "A001", "a.mov")
    for path in ("Q:\\", "Q:\\Film"):
        assert client.try_command("put", card, "--copy-to", path).get_error_code() == "not_found"


def test_hook_of_cmd_gets_the_source_as_text(client: Client, tmp_path: Path) -> None:
    card = write_clips(tmp_path / "A & exit 3 & %PATH%", "a.mov")
    add_job(client, card)
    (log := tmp_path / "hook.txt").touch()
    hook = f"set LARKSPUR_JOB_S> {to_client_path(log)}"
    with run_client_daemon(client, "--on-complete", hook):
        wait_until(lambda: log.read_text().count("\n") == 3, 120, "the hook has run")
    expected = {f"LARKSPUR_JOB_SOURCE={to_client_path(card)}", "LARKSPUR_JOB_STATE=saved"}
    assert expected < set(log.read_text().splitlines())


def test_install_adds_a_run_key_and_starts_the_daemon(client: Client, tmp_path: Path) -> None:
    def read_key() -> str:
        command = ["wine", "reg", "query", RUN_KEY]
        return subprocess.run(command, capture_output=True, text=True).stdout

    client.run_command("daemon", "install", "--bwlimit", "7M")
    assert tmp_path.name in read_key() and "7M" in read_key()
    wait_for_state(client, add_job(client, write_clips(tmp_path / "A001", "a.mov")), "saved")
    client.run_command("daemon", "uninstall")
    assert tmp_path.name not in read_key()


def test_hint_has_no_command_that_a_shell_would_expand(client: Client, tmp_path: Path) -> None:
    card = write_clips(tmp_path / "A001", "a.mov", "$private.mov")
    options = ("--exclude", "$private.mov", "--copy-to", tmp_path / "ssd", "--max-total", 1)
    assert client.try_command("put", card, *options).get_error_code() == "spending_limit"
    assert b"to resume, repeat the command" in subprocess.check_output(client.build_command("ls"))
