"""Reads and `repair` after every copy of some chunks is lost."""

import base64
import os
import shutil
import signal
import subprocess

import pytest

from harness.devnet import Client, run_devnet
from harness.footage import MIB, describe_tree, write_random_file
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.gateway import serve_link
from harness.programs import wait_until

# A reader otherwise waits for the holders of a lost chunk to return.
NO_RETRIES = ("--retry-for", 0)


@pytest.fixture
def network(tmp_path):
    with run_devnet(tmp_path / "network", 3, group_size=3, standby_count=0) as devnet:
        yield devnet


def get_root_address(link):
    return base64.urlsafe_b64decode(link.removeprefix("lark2"))[:32]


def test_shared_link_survives_the_loss_of_root_and_data(network, tmp_path):
    (tmp_path / "card").mkdir()
    clip = write_random_file(tmp_path / "card/clip", 100_000)
    link = network.client.run_command("put", clip.parent, "--verify")["link"]
    shared = network.client.run_command("share", f"{link}/clip")["link"]
    reader = Client(tmp_path / "no-home")
    options = ("--network", network.network_file, *NO_RETRIES)
    # The data chunk, its parity, the root and its mirror.
    chunks = network.client.run_command("receipts", link)["chunks"]
    assert len(chunks) == 4
    for chunk in chunks:
        corrupt_all_copies(network.directory, [bytes.fromhex(chunk["address"])])
        with serve_link(reader, clip, shared, *options) as site:
            assert site.send_request("")[2] == clip.read_bytes()
        assert reader.run_command("repair", shared, *options)["missing_count"] == 0


def test_full_stripe_survives_four_lost_chunks_but_not_five(network, tmp_path):
    client = network.client
    card = tmp_path / "card"
    card.mkdir()
    for index in range(20):
        write_random_file(card / f"clip{index}", 10 * MIB)
    link = client.run_command("put", card, "--verify")["link"]
    balance = client.get_balance()
    addresses = list_full_chunks(client.home)
    assert len(addresses) == 204

    corrupt_all_copies(network.directory, addresses[:4])
    repaired = client.run_command("repair", link, *NO_RETRIES)
    assert (repaired["restored_chunk_count"], repaired["link"]) == (4, link)

    corrupt_all_copies(network.directory, [*addresses[4:8], get_root_address(link)])
    client.run_command("get", link, tmp_path / "copy", *NO_RETRIES)
    assert describe_tree(tmp_path / "copy") == describe_tree(card)
    assert client.get_balance() == balance
    shutil.rmtree(tmp_path / "copy")

    corrupt_all_copies(network.directory, addresses[8:13])
    outcome = client.try_command("get", link, tmp_path / "rest", *NO_RETRIES)
    assert outcome.get_error_code() == "unavailable"
    damaged = {failure["path"] for failure in outcome.output["failures"]}
    assert 1 <= len(damaged) <= 5
    for clip in card.iterdir():
        copy = tmp_path / "rest" / clip.name
        assert not copy.exists() if clip.name in damaged else copy.read_bytes() == clip.read_bytes()
    clip = card / damaged.pop()
    command = client.build_command("cat", f"{link}/{clip.name}", *NO_RETRIES)
    process = subprocess.run(command, capture_output=True, check=False)
    assert process.returncode != 0
    assert clip.read_bytes().startswith(process.stdout)
    assert clip.name.encode() in process.stderr


def test_file_survives_the_death_of_all_holders_of_its_root(tmp_path):
    clip = write_random_file(tmp_path / "clip", MIB + 1)
    with run_devnet(tmp_path / "network", 24) as devnet:
        link = devnet.client.run_command("put", clip, "--verify")["link"]

        def list_root_holders():
            chunks = devnet.client.run_command("verify", link)["chunks"]
            holders = {chunk["address"]: chunk["holders"] for chunk in chunks}
            is_complete = all(len(node_ids) == 7 for node_ids in holders.values())
            return is_complete and holders[get_root_address(link).hex()]

        holders = wait_until(list_root_holders, 120, "every chunk has seven holders")
        for node in devnet.list_nodes():
            if node["node_id"] in holders:
                os.kill(node["pid"], signal.SIGKILL)
        assert (
            subprocess.check_output(devnet.client.build_command("cat", link)) == clip.read_bytes()
        )
