"""Upgrades networks that release 0.1.0 has filled. `make test-upgrade` builds it and runs these."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import pytest

from harness import programs
from harness.devnet import Client
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.placement import fetch_holders, fetch_positions, rank_nodes
from harness.programs import Json, wait_until

CONTENT = Random(1).randbytes(240 << 20)
NODE_OPTIONS = ("--upload-limit", "1M", "--positions", 16)
COPY_COUNT = 7


def list_nodes(network: LedgerNetwork) -> list[Json]:
    return [
        status | {"status_url": network.get_status_url(index)}
        for index, status in enumerate(list_statuses(network))
    ]


def list_statuses(network: LedgerNetwork) -> list[Json]:
    return [network.fetch_node_status(index) for index in range(len(network.nodes))]


def fill_and_stop(network: LedgerNetwork, node_count: int) -> tuple[str, dict[str, set[str]]]:
    """Returns the link of CONTENT, and the holders of its chunks."""
    network.start_ledgers()
    network.add_nodes(node_count)
    link = network.create_client("client", 10**9).run_command("put", "-", stdin=CONTENT)["link"]
    wait_until(
        lambda: min(map(len, fetch_holders(list_nodes(network)).values())) >= COPY_COUNT,
        120,
        "the standbys have their copies",
    )
    holders = fetch_holders(list_nodes(network))
    for node in network.nodes:
        node.stop()
    network.stop_ledgers()
    network.nodes, network.node_ids = [], []
    shutil.rmtree(network.directory / "operator0")
    return link, holders


def check_content(network: LedgerNetwork, link: str) -> None:
    copy, start_time = network.directory / "copy", time.monotonic()
    Client(network.directory / "client").run_command("get", link, copy)
    assert copy.read_bytes() == CONTENT
    copy.unlink()
    print(f"a read took {time.monotonic() - start_time:.0f} s")


def is_moved(network: LedgerNetwork, old_holders: dict[str, set[str]]) -> bool:
    statuses = list_statuses(network)
    if any(status["syncing_position_count"] or status["is_handing_off"] for status in statuses):
        return False
    positions, holders = fetch_positions(list_nodes(network)), fetch_holders(list_nodes(network))
    assert all(node_ids <= holders[address] for address, node_ids in old_holders.items())
    return all(set(rank_nodes(positions, a)[:COPY_COUNT]) <= holders[a] for a in old_holders)


@pytest.mark.parametrize(("node_count", "section_depth"), [(40, 0), (96, 1)])
def test_upgrade_moves_each_chunk_once_and_deletes_none(
    node_count: int, section_depth: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(programs, "PROGRAM_DIRECTORY", Path(os.environ["RELEASED_BIN"]))
    with create_ledger_network(tmp_path) as network, ThreadPoolExecutor() as executor:
        link, old_holders = fill_and_stop(network, node_count)
        monkeypatch.undo()
        network.start_ledgers()
        if section_depth > 0:
            network.run_command("publish", "--param", f"section_depth={section_depth}")

        def start_and_move() -> None:
            network.add_nodes(node_count, *NODE_OPTIONS)
            wait_until(lambda: is_moved(network, old_holders), 600, "the chunks have moved")

        start_time = time.monotonic()
        move = executor.submit(start_and_move)
        while section_depth == 0 and not move.done():
            check_content(network, link)
        move.result()
        moved_count = sum(s["repair_fetched_chunk_count"] for s in list_statuses(network))
        moved_share = moved_count / len(old_holders) / COPY_COUNT
        print(f"{moved_share:.0%} of the copies moved in {time.monotonic() - start_time:.0f} s")
        assert moved_share < 1.1
        check_content(network, link)
        assert network.run_command("check")["is_balanced"]
