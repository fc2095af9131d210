"""The home, recovery, spending limits and verification."""

import hashlib
import itertools
import json
import os
import re
import stat
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.devnet import Client
from harness.footage import MIB, write_card, write_clips, write_random_file

PRICE_FLOOR = 100


def init_home(devnet, home, *arguments):
    return Client(home).try_command("init", "--network", devnet.network_file, *arguments)


def test_secrets_are_private(client, tmp_path):
    key = client.run_command("key", "export")["recovery_key"]
    source = write_random_file(tmp_path / "clip", 10)
    outcome = client.try_command("put", source, "--log-level", "debug")
    assert key not in outcome.stderr
    assert outcome.output["link"] not in outcome.stderr
    assert stat.S_IMODE(client.home.stat().st_mode) == 0o700
    for name in ("secret.key", "recovery-kit.txt"):
        assert key in (client.home / name).read_text()
        assert stat.S_IMODE((client.home / name).stat().st_mode) == 0o600


def test_recovery_key_restores_account_and_catalog(devnet, client, tmp_path):
    source = write_random_file(tmp_path / "clip", 2 * MIB)
    link = client.run_command("put", source)["link"]
    account = client.run_command("wallet", "balance")["account"]
    key = client.run_command("key", "export")["recovery_key"]
    forms = {
        "kit": (client.home / "recovery-kit.txt").read_bytes().replace(b"\n", b"\r\n"),
        "pasted": f"\ufeff  {key} \r\n".encode(),
        "json": json.dumps({"recovery_key": key}).encode(),
    }
    for name, content in forms.items():
        (tmp_path / "key").write_bytes(content)
        outcome = init_home(devnet, tmp_path / name, "--recovery-key", tmp_path / "key")
        assert outcome.require_success()["account"] == account
    recovered = Client(tmp_path / "kit")
    assert recovered.run_command("ls") == client.run_command("ls")
    assert recovered.try_command("receipts", link).get_error_code() == "not_found"
    result = recovered.run_command("put", source)
    assert (result["link"], result["paid_amount"]) == (link, 0)
    assert len(recovered.run_command("receipts", link)["chunks"]) == 5


def test_recovery_kit_needs_no_network_file(client, tmp_path):
    recovered = Client(tmp_path / "new")
    outcome = recovered.try_command("init", "--recovery-key", client.home / "secret.key")
    assert outcome.get_error_code() == "invalid_network_file"
    kit = (client.home / "recovery-kit.txt").read_bytes()
    (tmp_path / "kit").write_bytes(kit.replace(b"\n", b"\r\n"))
    result = recovered.run_command("init", "--recovery-key", tmp_path / "kit")
    assert result["account"] == client.get_account()


@pytest.mark.parametrize("line_break", ["\r\n", "=\r\n", "\n> "])
def test_recovery_kit_survives_mail_program(client, tmp_path, line_break):
    kit = (client.home / "recovery-kit.txt").read_text()
    wrapped = re.sub(r"(.{76})(?=.)", rf"\1{line_break}", kit).replace("  ", "\u00a0 ")
    (tmp_path / "kit").write_text(wrapped + "\n-- \nSent from a phone\n")
    result = Client(tmp_path / "new").run_command("init", "--recovery-key", tmp_path / "kit")
    assert result["account"] == client.get_account()


def test_damaged_recovery_key_creates_no_home(devnet, client, tmp_path):
    key = client.run_command("key", "export")["recovery_key"]
    for content in (key[:-1].encode(), key.encode("utf-16"), key[:-9].encode() + b"A" * 9, b""):
        (tmp_path / "key").write_bytes(content)
        outcome = init_home(devnet, tmp_path / "new", "--recovery-key", tmp_path / "key")
        assert outcome.get_error_code() == "invalid_recovery_key"
        assert not (tmp_path / "new").exists()
    assert key not in init_home(devnet, tmp_path / "new", "--recovery-key", key).stderr


def test_init_never_replaces_secret(devnet, client, tmp_path):
    key = client.run_command("key", "export")
    init_home(devnet, client.home).require_success()
    other_secret = devnet.client.home / "secret.key"
    outcome = init_home(devnet, client.home, "--recovery-key", other_secret)
    assert outcome.get_error_code() == "already_exists"
    network = json.loads(devnet.network_file.read_text()) | {"network_id": "ab" * 32}
    (tmp_path / "other.json").write_text(json.dumps(network))
    outcome = client.try_command("init", "--network", tmp_path / "other.json")
    assert outcome.get_error_code() == "already_exists"
    (client.home / "secret.key").unlink()
    init_home(devnet, client.home).require_success()
    assert client.run_command("key", "export") == key


def test_missing_home_and_bad_network_file_are_named(tmp_path):
    client = Client(tmp_path / "home")
    assert client.try_command("ls").get_error_code() == "not_initialized"
    (tmp_path / "network.json").write_text("<html>")
    outcome = client.try_command("init", "--network", tmp_path / "network.json")
    assert outcome.get_error_code() == "invalid_network_file"


def test_dry_run_predicts_upload_and_costs_nothing(client, tmp_path):
    source = write_card(tmp_path / "card", 100, 300_000)
    estimate = client.run_command("put", source, "--dry-run")
    assert client.get_balance() == 10**9
    assert client.run_command("ls")["entries"] == []
    result = client.run_command("put", source)
    assert estimate["chunk_count"] == result["chunk_count"]
    assert estimate["estimated_amount"] == pytest.approx(result["paid_amount"], rel=0.1)
    assert client.run_command("put", source, "--dry-run")["estimated_amount"] == 0
    history = client.run_command("wallet", "history")["entries"]
    assert sum(entry["amount"] for entry in history) == 10**9 - result["paid_amount"]


@pytest.mark.parametrize(
    ("balance", "options", "code"),
    [
        (0, (), "insufficient_funds"),
        (3 * PRICE_FLOOR, (), "insufficient_funds"),
        (10**9, ("--max-total", 3 * PRICE_FLOOR), "spending_limit"),
        (10**9, ("--max-price", PRICE_FLOOR - 1), "price_too_high"),
    ],
)
def test_unaffordable_upload_is_refused_before_any_payment(
    devnet, tmp_path, balance, options, code
):
    client = devnet.create_client(tmp_path / "home", balance)
    outcome = client.try_command("put", write_random_file(tmp_path / "clip", 6 * MIB), *options)
    assert (outcome.exit_status, outcome.get_error_code()) == (1, code)
    assert client.get_balance() == balance


def test_funds_check_counts_only_unpaid_chunks(client, tmp_path):
    source = write_random_file(tmp_path / "clip", 20 * MIB)
    cost = client.run_command("put", source)["paid_amount"]
    with source.open("ab") as file:
        file.write(os.urandom(MIB))
    assert client.run_command("put", source, "--max-total", cost // 4)["paid_chunk_count"] == 4


def test_only_identical_source_is_safe_to_erase(devnet, client, tmp_path):
    card = write_card(tmp_path / "card", 40, 100_000)
    clip = write_random_file(card / "clip", 3 * MIB)
    upload = client.run_command("put", card, "--verify")
    assert upload["safe_to_erase"] is True
    result = client.run_command("verify", upload["link"], "--source", card)
    assert result["safe_to_erase"] is True
    assert len(result["chunks"]) == upload["chunk_count"]
    assert all(set(chunk["group"]) <= set(chunk["holders"]) for chunk in result["chunks"])

    other_user = devnet.client.try_command("verify", upload["link"], "--source", card)
    assert (other_user.exit_status, other_user.output["safe_to_erase"]) == (1, False)

    status = clip.stat()
    with clip.open("r+b") as file:
        file.seek(2 * MIB)
        file.write(b"one damaged block")
    os.utime(clip, ns=(status.st_atime_ns, status.st_mtime_ns))
    (card / "late-take").touch()
    outcome = client.try_command("verify", upload["link"], "--source", card)
    assert (outcome.exit_status, outcome.output["safe_to_erase"]) == (1, False)
    assert {item["path"] for item in outcome.output["differences"]} == {"clip", "late-take"}


def test_funds_check_counts_project_and_anchors(client, tmp_path):
    clip = write_random_file(tmp_path / "clip", 1000)
    outcome = client.try_command("put", clip, "--into", "Film", "--max-total", 4 * PRICE_FLOOR)
    assert outcome.get_error_code() == "spending_limit"

    size = 32 * 1024

    def is_anchor(name):
        digest = hashlib.sha256(size.to_bytes(8, "big") + name.encode()).digest()
        return int.from_bytes(digest[:8], "big") % (32 * MIB) < size

    name = next(filter(is_anchor, map(str, itertools.count())))
    card = write_clips(tmp_path / "card", *(f"{index}/{name}" for index in range(300)), size=size)
    outcome = client.try_command("put", card, "--max-total", 200 * PRICE_FLOOR)
    assert outcome.get_error_code() == "spending_limit"
    assert client.get_balance() == 10**9


def test_dry_run_asks_once_for_equal_chunks(client, tmp_path):
    with (tmp_path / "zeros").open("wb") as file:
        file.truncate(400 * MIB)
    empty_run = client.run_command("put", write_random_file(tmp_path / "clip", 1), "--dry-run")
    result = client.run_command("put", tmp_path / "zeros", "--dry-run")
    assert result["sent_bytes"] < empty_run["sent_bytes"] + 400 * 100


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs a FUSE mount")
def test_init_refuses_drive_without_private_files(devnet, tmp_path):
    with tempfile.TemporaryDirectory(dir="/tmp") as mount_point:
        options = ["--no-allow-other", "--perms=a+rX"]
        subprocess.run(["bindfs", *options, tmp_path, mount_point], check=True)
        try:
            outcome = init_home(devnet, Path(mount_point) / "home")
        finally:
            subprocess.run(["fusermount3", "-uz", mount_point], check=True)
    assert outcome.get_error_code() == "permission_denied"
    assert not list((tmp_path / "home").iterdir())
