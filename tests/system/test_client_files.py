"""put, get, cat, ls and share on files and trees."""

import json
import os
import shlex
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.devnet import Client, run_devnet
from harness.footage import MIB, describe_tree, write_card, write_random_file
from harness.formats import corrupt_all_copies
from harness.programs import build_command, run_json_command, wait_until


def run_cat(client, *arguments):
    return subprocess.run(
        client.build_command("cat", *arguments), capture_output=True, check=True
    ).stdout


@pytest.fixture(scope="module")
def card(devnet, tmp_path_factory):
    """A saved camera card and its link."""
    root = write_card(tmp_path_factory.mktemp("card") / "CARD", 600, 50_000)
    write_random_file(root / "clip.mov", 3 * MIB + 17)
    return root, devnet.client.run_command("put", root)["link"]


def test_reader_needs_only_link_and_network_file(devnet, card, tmp_path):
    root, link = card
    reader = Client(tmp_path / "absent")
    result = reader.run_command("get", link, tmp_path / "copy", "--network", devnet.network_file)
    assert describe_tree(tmp_path / "copy") == describe_tree(root)
    assert result["failure_count"] == 0
    assert not reader.home.exists()


def test_ls_reports_names_losslessly(client, card):
    root, link = card
    entries = client.run_command("ls", link)["entries"]
    paths = {
        os.fsdecode(bytes.fromhex(entry["path_hex"])) if "path_hex" in entry else entry["path"]
        for entry in entries
    }
    assert paths == set(describe_tree(root)) - {"."}
    text = subprocess.run(client.build_command("ls", link), capture_output=True, check=True).stdout
    assert len(text.decode().splitlines()) == len(entries)


def test_get_fetches_part_of_tree(client, card, tmp_path):
    root, link = card
    client.run_command("get", f"{link}/CLIP001/", tmp_path / "part")
    assert describe_tree(tmp_path / "part") == describe_tree(root / "CLIP001")
    outcome = client.try_command("get", f"{link}/CLIP001/../clip.mov", tmp_path / "other")
    assert outcome.get_error_code() == "not_found"


def test_shared_link_is_free_and_lists_nothing_else(client, card):
    root, link = card
    balance = client.get_balance()
    shared = client.run_command("share", f"{link}/clip.mov")["link"]
    assert client.get_balance() == balance
    assert [entry["path"] for entry in client.run_command("ls", shared)["entries"]] == ["clip.mov"]
    assert run_cat(client, shared) == (root / "clip.mov").read_bytes()


def test_link_is_not_in_process_list(client, card):
    root, link = card
    command = client.build_command("cat", f"{link}/clip.mov")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        first_byte = process.stdout.read(1)
        arguments = Path(f"/proc/{process.pid}/cmdline").read_text().split("\0")
        assert first_byte + process.stdout.read() == (root / "clip.mov").read_bytes()
    assert "cat" in arguments and not any(link in argument for argument in arguments)


def test_cat_writes_ranges(client, card):
    root, link = card
    content = (root / "clip.mov").read_bytes()
    path = f"{link}/clip.mov"
    assert run_cat(client, path, "--offset", MIB - 3, "--length", 9) == content[MIB - 3 : MIB + 6]
    assert run_cat(client, path, "--offset", "3M", "--length", "1G") == content[3 * MIB :]
    assert client.try_command("cat", path, "--offset", "4M").exit_status == 2
    assert client.try_command("cat", link).exit_status == 2


@pytest.mark.parametrize("size", [1, 2 * MIB, 2 * MIB + 1])
def test_put_reads_standard_input(client, size):
    content = os.urandom(size)
    first = client.run_command("put", "-", stdin=content)
    assert first["bytes"] == size
    assert run_cat(client, first["link"]) == content
    second = client.run_command("put", "-", stdin=content)
    assert (second["link"], second["paid_amount"]) == (first["link"], 0)


def test_empty_standard_input_is_refused(client):
    outcome = client.try_command("put", "-")
    assert (outcome.exit_status, outcome.get_error_code()) == (1, "source_unreadable")
    assert client.run_command("ls")["entries"] == []
    assert client.get_balance() == 10**9


def test_ctrl_c_ends_shell_loop(client, tmp_path):
    sources = [write_random_file(tmp_path / name, 8 * MIB) for name in ("first", "second")]
    put = shlex.join(client.build_command("put", "--bwlimit", "1M"))
    command = ["bash", "-c", f'for source; do {put} "$source"; done', "loop", *sources]
    with subprocess.Popen(
        ["env", "--default-signal=INT", *command], stdout=subprocess.PIPE, process_group=0
    ) as shell:
        wait_until(lambda: client.run_command("ls")["entries"], 60, "the first put has begun")
        os.killpg(shell.pid, signal.SIGINT)
        assert b"UNFINISHED" in shell.communicate()[0]
    assert [entry["name"] for entry in client.run_command("ls")["entries"]] == ["first"]


def test_path_matches_in_either_normalization_form(client, tmp_path):
    (tmp_path / "card").mkdir()
    (tmp_path / "card/Sce\u0300ne.mov").write_bytes(b"decomposed")
    (tmp_path / "card/\u00e9t\u00e9.mov").write_bytes(b"composed")
    link = client.run_command("put", tmp_path / "card")["link"]
    assert run_cat(client, f"{link}/Sc\u00e8ne.mov") == b"decomposed"
    assert run_cat(client, f"<http://localhost:8080/{link}/e%CC%81te%CC%81.mov>.") == b"composed"


def test_repeated_chunks_are_paid_and_sent_once(client, tmp_path):
    (tmp_path / "black.raw").write_bytes(bytes(20 * MIB))
    result = client.run_command("put", tmp_path / "black.raw")
    assert result["chunk_count"] == result["paid_chunk_count"] == 4
    assert result["sent_bytes"] < 3 * MIB
    assert run_cat(client, result["link"]) == bytes(20 * MIB)


def test_get_never_overwrites(client, card, tmp_path):
    (tmp_path / "edit").write_text("the only copy")
    for path in ("", "/clip.mov"):
        for output in (tmp_path / "edit", tmp_path):
            outcome = client.try_command("get", card[1] + path, output)
            assert (outcome.exit_status, outcome.get_error_code()) == (1, "already_exists")
            assert "not its parent directory" in outcome.output["error"]["message"]
    assert (tmp_path / "edit").read_text() == "the only copy"


@pytest.fixture
def private_devnet(tmp_path):
    with run_devnet(tmp_path / "network", 3, group_size=3, standby_count=0) as network:
        yield network


def test_killed_get_resumes(private_devnet, tmp_path):
    client = private_devnet.client

    def list_addresses(link):
        return {chunk["address"] for chunk in client.run_command("receipts", link)["chunks"]}

    source = write_random_file(tmp_path / "clip", 24 * MIB)
    link = client.run_command("put", source, "--verify")["link"]
    output = tmp_path / "output" / "clip"
    process = client.start_command("get", link, output, "--bwlimit", "4M")
    wait_until(
        lambda: sum(path.stat().st_blocks for path in output.parent.glob("*")) * 512 >= 4 * MIB,
        60,
        "get has written 4 MiB",
    )
    process.kill()
    process.communicate()
    assert not output.exists()

    # The pieces that were written become unavailable, and one parity chunk cannot replace them.
    (partial_path,) = output.parent.iterdir()
    content, partial = source.read_bytes(), partial_path.read_bytes()
    ranges = [slice(offset, offset + MIB) for offset in range(0, len(content), MIB)]
    pieces = [content[item] for item in ranges if partial[item] == content[item]]
    (tmp_path / "pieces").write_bytes(b"".join(pieces))
    pieces_link = client.run_command("put", tmp_path / "pieces", "--verify")["link"]
    addresses = list_addresses(link) & list_addresses(pieces_link)
    assert len(addresses) == len(pieces) >= 2
    corrupt_all_copies(private_devnet.directory, list(map(bytes.fromhex, addresses)))
    assert client.try_command("get", link, tmp_path / "new", "--retry-for", 0).exit_status == 75

    client.run_command("get", link, output)
    assert describe_tree(output) == describe_tree(source)
    assert list(output.parent.iterdir()) == [output]


@pytest.mark.parametrize(
    ("number", "status"), [(signal.SIGINT, -signal.SIGINT), (signal.SIGTERM, 75)]
)
def test_interrupted_put_is_listed_and_resumes(client, tmp_path, number, status):
    source = write_random_file(tmp_path / "clip", 24 * MIB)
    balance = client.get_balance()
    process = client.start_command("put", source, "--bwlimit", "2M")
    wait_until(
        lambda: any(item["saved_bytes"] for item in client.run_command("ls")["entries"]),
        60,
        "a chunk is saved",
    )
    process.send_signal(number)
    interrupted = json.loads(process.communicate()[0])
    assert (process.returncode, interrupted["error"]["code"]) == (status, "interrupted")
    (upload,) = client.run_command("ls")["entries"]
    assert upload["state"] == "unfinished"
    assert upload["prepaid_amount"] > 0

    resumed = client.run_command("put", source)
    stored_size = 25 * MIB  # With one parity chunk.
    assert resumed["sent_bytes"] < 1.05 * (stored_size - upload["saved_bytes"])
    (upload,) = client.run_command("ls")["entries"]
    assert (upload["state"], upload["name"], upload["bytes"]) == ("saved", "clip", 24 * MIB)
    chunks = client.run_command("receipts", resumed["link"])["chunks"]
    assert balance - client.get_balance() == upload["cost"] == sum(c["price"] for c in chunks)


def test_two_uploads_share_one_home(client, tmp_path):
    sources = [write_random_file(tmp_path / name, 8 * MIB) for name in "ab"]
    processes = [client.start_command("put", source) for source in sources]
    links = [json.loads(process.communicate()[0])["link"] for process in processes]
    assert {entry["link"] for entry in client.run_command("ls")["entries"]} == set(links)
    assert all(len(client.run_command("receipts", link)["chunks"]) == 11 for link in links)


def test_bwlimit_holds_and_progress_is_json(client, tmp_path):
    source = write_random_file(tmp_path / "clip", 8 * MIB)
    start_time = time.monotonic()
    outcome = client.try_command("put", source, "--bwlimit", "2M", "--progress", "json")
    outcome.require_success()
    assert time.monotonic() - start_time > 3
    events = [json.loads(line) for line in outcome.stderr.splitlines()]
    assert any(event["total"] == 8 * MIB and event["paid_amount"] > 0 for event in events)


def test_bad_source_is_named_and_costs_nothing(client, tmp_path):
    (tmp_path / "card").mkdir()
    os.mkfifo(tmp_path / "card/pipe")
    for source, name in ((tmp_path / "card/pipe", "card/pipe"), (tmp_path / "absent", "absent")):
        outcome = client.try_command("put", source)
        assert (outcome.exit_status, outcome.get_error_code()) == (1, "source_unreadable")
        assert name in outcome.output["error"]["message"]
    assert client.get_balance() == 10**9


def test_full_output_disk_is_named(client, card, tmp_path):
    script = 'mount -t tmpfs -o size=1m none "$0" && exec "$@"'
    (tmp_path / "disk").mkdir()
    command = client.build_command("get", card[1], tmp_path / "disk/copy")
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    namespace = ["unshare", *user_options, "--mount", "sh", "-c", script, tmp_path / "disk"]
    assert run_json_command([*namespace, *command]).get_error_code() == "disk_full"
    with Path("/dev/full").open("wb") as full:
        command = client.build_command("cat", f"{card[1]}/clip.mov")
        assert b"disk_full" in subprocess.run(command, stdout=full, stderr=subprocess.PIPE).stderr


def test_link_works_as_pasted_or_is_refused(client, card):
    link = card[1]
    assert client.run_command("share", f"\ufeff  {link}\r\n")["link"] == link
    for damaged in (link[:-1], link[:20] + link[21:] + "A", "", "clip.mov"):
        outcome = client.try_command("ls", damaged)
        assert (outcome.exit_status, outcome.get_error_code()) == (1, "invalid_link")


@pytest.mark.parametrize(
    "command",
    [
        *("init", "put", "get", "cat", "share", "ls", "verify", "receipts", "gateway"),
        *(
            "find",
            "rename",
            "forget",
            "key rotate",
            "key export",
            "wallet balance",
            "wallet history",
        ),
    ],
)
def test_help_has_example(command):
    text = run_json_command(build_command("larkspur", *command.split(), "--help")).output["help"]
    assert f"Example:\n  larkspur {command}" in text
