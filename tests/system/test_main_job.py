"""Saves footage on 50 nodes, and checks the copies, the placement and the receipts."""

import hashlib
import shutil
from pathlib import Path

import pytest
from nacl.signing import VerifyKey

from harness.devnet import run_devnet
from harness.footage import describe_tree, write_card, write_video
from harness.formats import execute_sql
from harness.placement import fetch_holders, fetch_positions, rank_nodes
from harness.programs import wait_until

GROUP_SIZE = 5
COPY_COUNT = 7
MAJORITY = 3


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("main_job")
    yield path
    shutil.rmtree(path)


@pytest.fixture(scope="module")
def devnet(directory):
    with run_devnet(directory / "net", 50) as network:
        yield network


@pytest.fixture(scope="module")
def links(devnet, directory):
    sources = [
        write_video(directory / "interview.mov", duration_s=5),
        write_card(directory / "card", file_count=5000, max_frame_size=100_000),
    ]
    return {source: devnet.client.run_command("put", source)["link"] for source in sources}


@pytest.fixture(scope="module")
def chunks(devnet, links):
    lists = [devnet.client.run_command("receipts", link)["chunks"] for link in links.values()]
    return {chunk["address"]: chunk for chunk_list in lists for chunk in chunk_list}


def test_a_second_client_fetches_identical_copies(devnet, links, tmp_path):
    reader = devnet.create_client(tmp_path / "reader", balance=0)
    for source, link in links.items():
        reader.run_command("get", link, tmp_path / source.name)
        assert describe_tree(tmp_path / source.name) == describe_tree(source)


def test_every_chunk_is_on_its_group_and_standbys_and_nowhere_else(devnet, chunks):
    nodes = devnet.list_nodes()
    positions = fetch_positions(nodes)
    database = Path(devnet.run_command("status")["ledger"]["database"].removeprefix("sqlite:"))
    records = execute_sql(database, "SELECT value FROM catalog_records")
    addresses = [*chunks, *(hashlib.sha256(record).hexdigest() for (record,) in records)]
    expected = {address: set(rank_nodes(positions, address)[:COPY_COUNT]) for address in addresses}
    assert len(expected) > 100

    def is_fully_replicated():
        holders = fetch_holders(nodes)
        return all(expected[address] <= holders.get(address, set()) for address in expected)

    wait_until(is_fully_replicated, 120, "members and standbys hold every chunk")
    assert fetch_holders(nodes) == expected


def test_every_chunk_has_valid_receipts_from_a_majority_of_its_group(devnet, chunks):
    positions = fetch_positions(devnet.list_nodes())
    for address, chunk in chunks.items():
        for receipt in chunk["receipts"]:
            key = bytes.fromhex(receipt["public_key"])
            node_id = hashlib.sha256(key + bytes.fromhex(receipt["salt"])).hexdigest()
            assert node_id == receipt["node_id"]
            signed = bytes.fromhex(receipt["signed_bytes"])
            VerifyKey(key).verify(signed, bytes.fromhex(receipt["signature"]))
            assert signed.startswith(b"larkspur.wire.Receipt\0")
            assert bytes.fromhex(address) in signed
        signers = {receipt["node_id"] for receipt in chunk["receipts"]}
        assert len(signers) >= MAJORITY
        assert signers <= set(rank_nodes(positions, address)[:GROUP_SIZE])


def test_no_plaintext_or_file_name_is_on_a_node(devnet, links):
    video, card = links
    frame = max((card / "CLIP000").iterdir(), key=lambda path: path.stat().st_size)
    secrets = [b"interview.mov", frame.name.encode(), frame.read_bytes()[:32]]
    secrets.append(video.read_bytes()[:32])
    scanned_byte_count = 0
    for path in devnet.directory.glob("node-*/**/*"):
        if path.is_file():
            content = path.read_bytes()
            scanned_byte_count += len(content)
            assert not [secret for secret in secrets if secret in content], path
    assert scanned_byte_count > MAJORITY * video.stat().st_size
