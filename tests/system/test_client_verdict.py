"""What `put` takes as its sources, and how recent the evidence of its verdicts is."""

import json
import os
import signal
import subprocess

import pytest

from harness.devnet import run_devnet
from harness.footage import MIB, write_clips
from harness.formats import corrupt_all_copies


def test_paths_that_resemble_the_parsers_syntax_are_saved(client, tmp_path, monkeypatch):
    names = ["[a,b]", "[]", "++", "{}", "%%", "get"]
    for name in names:
        write_clips(tmp_path / name, "clip.mov", "x")
    monkeypatch.chdir(tmp_path)
    result = client.run_command("put", *names, "--into=[Film]", "--exclude", "[xy]")
    assert [source["path"] for source in result["sources"]] == names
    assert result["file_count"] == len(names)
    assert [entry["name"] for entry in client.run_command("ls")["entries"]] == ["[Film]"]


@pytest.mark.parametrize("size", [MIB, 2 * MIB - 1, 2 * MIB, 2 * MIB + 1])
def test_stream_is_saved_only_with_the_expected_size(client, size):
    outcome = client.try_command("put", "-", "--size", "2M", stdin=os.urandom(size))
    assert outcome.get_error_code() == (None if size == 2 * MIB else "source_changed")
    assert ("link" in outcome.output) == (size == 2 * MIB)


@pytest.fixture
def small_devnet(tmp_path):
    with run_devnet(tmp_path / "network", 3, group_size=3, standby_count=0) as devnet:
        yield devnet


def test_holders_of_the_first_source_are_challenged_at_the_end(small_devnet, tmp_path):
    client = small_devnet.client
    first = write_clips(tmp_path / "A001", "clip.mov", size=MIB)
    last = write_clips(tmp_path / "B001", "clip.mov")
    os.truncate(last / "clip.mov", 2048 * MIB)
    chunks = client.run_command("receipts", client.run_command("put", first)["link"])["chunks"]
    addresses = [bytes.fromhex(item["address"]) for item in chunks]
    command = client.build_command("put", first, last, "--verify", "--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert any(b"verifying source 2" in line for line in process.stderr)
        process.send_signal(signal.SIGSTOP)
        corrupt_all_copies(small_devnet.directory, addresses)
        process.send_signal(signal.SIGCONT)
        sources = json.loads(process.communicate()[0])["sources"]
    assert [source["safe_to_erase"] for source in sources] == [False, True]
