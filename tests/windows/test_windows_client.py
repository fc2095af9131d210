"""What is particular to larkspur.exe, and its exchange with Linux. Run by `make test-windows`."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness.devnet import Client, LinuxClient, run_devnet
from harness.footage import MIB, describe_tree, write_random_file
from harness.programs import (
    IS_WINDOWS_CLIENT,
    WINDOWS_CLIENT,
    build_command,
    run_program,
    wait_until,
)

STATUS_CONTROL_C_EXIT = 0xC000013A
pytestmark = pytest.mark.skipif(not IS_WINDOWS_CLIENT, reason="needs `make test-windows`")


@pytest.fixture
def clients(tmp_path):
    """A new network, and one account with a home on each system."""
    # Three copies keep the disk use of a 2 GB card tolerable.
    with run_devnet(tmp_path / "net", 5, group_size=3, standby_count=0) as devnet:
        windows = Client(tmp_path / "Zuhause é 家")
        windows.run_command("init", "--recovery-key", devnet.client.home / "recovery-kit.txt")
        yield {"linux": LinuxClient(devnet.client.home), "windows": windows}
    shutil.rmtree(tmp_path)


def write_named_files(root, names):
    for name in names:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(os.fsencode(name))
    return root


def read_named_files(root):
    paths = (path for path in root.rglob("*") if ".larkspur-partial" not in str(path))
    return {
        os.fsdecode(path.read_bytes()): str(path.relative_to(root))
        for path in paths
        if path.is_file()
    }


def get_hashes(root):
    return {path: entry[2:] for path, entry in describe_tree(root).items()}


@pytest.mark.parametrize(("writer", "reader"), [("windows", "linux"), ("linux", "windows")])
def test_large_card_survives_a_kill_and_crosses_systems(clients, tmp_path, writer, reader):
    card, client = tmp_path / "CARD", clients[writer]
    write_named_files(card, [f"CLIPS/Szene é 映画 {index}.xml" for index in range(200)])
    for index in range(4):
        write_random_file(card / f"CLIPS/A00{index}.mov", 500_000_000 + index)
    balance = client.get_balance()
    with client.start_command("put", card, "--bwlimit", "30M") as process:
        wait_until(
            lambda: any(e["saved_bytes"] > 100 * MIB for e in client.run_command("ls")["entries"]),
            300,
            "100 MiB are saved",
        )
        process.kill()
    result = client.run_command("put", card, "--verify")
    assert result["safe_to_erase"] and result["paid_chunk_count"] < result["chunk_count"] - 100
    chunks = client.run_command("receipts", result["link"])["chunks"]
    assert balance - client.get_balance() == sum(chunk["price"] for chunk in chunks)
    expected_hashes = get_hashes(card)
    shutil.rmtree(card)
    clients[reader].run_command("get", result["link"], card)
    assert get_hashes(card) == expected_hashes


def test_ctrl_c_ends_put_with_a_report(clients, tmp_path):
    client, source = clients["windows"], write_random_file(tmp_path / "clip", 40 * MIB)
    with client.start_command("put", source, "--bwlimit", "2M") as process:
        wait_until(lambda: client.run_command("ls")["entries"], 60, "the upload has begun")
        # Wine delivers this as CTRL_C_EVENT.
        process.send_signal(signal.SIGINT)
        assert json.load(process.stdout)["error"]["code"] == "interrupted"
    assert process.returncode == STATUS_CONTROL_C_EXIT % 256


def test_card_from_another_system_pays_for_no_data_chunk(clients, tmp_path):
    card = tmp_path / "CARD"
    # Windows and Linux list these in different orders.
    for name in ("B", "a", "_", "é", "Ｚ", "😀", "a b", "a.b"):  # noqa: RUF001
        (card / name).mkdir(parents=True)
        for index in range(4):
            write_random_file(card / name / f"{name}{index}.dng", MIB + 700_000)
    first = clients["linux"].run_command("put", card)
    assert clients["windows"].run_command("verify", first["link"], "--source", card)[
        "safe_to_erase"
    ]
    second = clients["windows"].run_command("put", card)
    # Only the times differ, as they do after a touch.
    for path in card.rglob("*"):
        path.touch()
    manifest_chunk_count = clients["linux"].run_command("put", card)["paid_chunk_count"]
    assert second["paid_chunk_count"] == manifest_chunk_count < 5


def test_names_are_escaped_and_reported(clients, tmp_path):
    long_path = "/".join(["d" * 100] * 4) + "/clip.mov"
    expected_paths = {
        "day1/own.mov": "day1/own.mov",
        "day1\\clip.mov": "day1%5Cclip.mov",
        "..\\outside": "..%5Coutside",
        "take 1:2.mov": "take 1%3A2.mov",
        "what?/aux.txt": "what%3F/%61ux.txt",
        "dot.": "dot%2E",
        os.fsdecode(b"caf\xe9"): "caf%E9",
        "Sc\u00e8ne": "Sc\u00e8ne",
        "Sce\u0300ne": "Sce\u0300ne",
        long_path: long_path,
    }
    card = write_named_files(tmp_path / "card", expected_paths)
    link = clients["linux"].run_command("put", card)["link"]
    output = tmp_path / "parent/output"
    outcome = clients["windows"].try_command("get", link, output)
    outcome.require_success()
    assert read_named_files(output) == expected_paths
    assert list(output.parent.iterdir()) == [output]
    assert "does not allow 7 of the names" in outcome.stderr
    assert clients["windows"].run_command("put", output, "--verify")["safe_to_erase"]


@pytest.mark.parametrize("names", [("A.mov", "a.mov"), ("a%3Ab/1", "a:b/2")])
def test_colliding_names_fail_also_when_resumed(clients, tmp_path, names):
    link = clients["linux"].run_command("put", write_named_files(tmp_path / "card", names))["link"]
    for _ in range(2):
        outcome = clients["windows"].try_command("get", link, tmp_path / "output")
        assert (outcome.get_error_code(), outcome.output["failure_count"]) == ("already_exists", 1)
        ((name, restored_path),) = read_named_files(tmp_path / "output").items()
        assert name == restored_path


def test_default_home_is_private_and_paths_may_have_backslashes(clients, tmp_path):
    kit = "Z:" + str(clients["linux"].home / "recovery-kit.txt").replace("/", "\\")
    run_program("larkspur", "init", "--recovery-key", kit)
    (home,) = Path(os.environ["WINEPREFIX"]).glob("drive_c/users/*/AppData/Local/larkspur")
    try:
        # Wine derives the bits for others from the access control list.
        assert {path.stat().st_mode & 0o007 for path in (home, home / "secret.key")} == {0}
        write_named_files(tmp_path / "card", ["clips/a.mov", "clips/a.thm"])
        command = build_command("larkspur", "put", ".\\card\\", "--exclude", "clips\\*.thm")
        subprocess.run(command, cwd=tmp_path, check=True)
        (upload,) = run_program("larkspur", "ls")["entries"]
        assert (upload["name"], upload["bytes"]) == ("card", len("clips/a.mov"))
    finally:
        shutil.rmtree(home)


def test_output_of_a_command_is_saved_only_if_it_succeeds(clients, tmp_path):
    """The command is the client itself, so the name passes through a Windows command line."""
    name = 'a \\"b" & %PATH% é\\'
    card = write_named_files(tmp_path / "card", [name])
    link = clients["linux"].run_command("put", card)["link"]
    windows = clients["windows"]
    program = WINDOWS_CLIENT
    put = ("put", "--stdin-from-command", "--")
    result = windows.run_command(*put, program, "--home", windows.home, "cat", f"{link}/{name}")
    windows.run_command("get", "-", tmp_path / "copy", stdin=f"{result['link']}\r\n".encode())
    assert (tmp_path / "copy").read_bytes() == name.encode()
    result = windows.try_command(*put, "cmd", "/c", "echo partial& exit 3").output
    assert "status 3" in result["error"]["message"] and "link" not in result
