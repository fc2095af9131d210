"""Uploads between the present programs and those of 0.3.0: `make test-mixed-uploads`."""

import os
from pathlib import Path
from random import Random

import pytest

from harness import programs
from harness.ledger import create_ledger_network
from harness.placement import fetch_holders
from harness.programs import wait_until
from upgrade.campaign import COPY_COUNT, list_nodes, list_statuses


@pytest.mark.parametrize(
    ("dialable_releases", "relayed_releases"),
    [(["old"], ["new"]), (["new"], ["old"]), (["old", "new"], ["old", "new"])],
    ids=["old-coordinators", "new-coordinators", "both"],
)
def test_both_clients_save_every_copy_and_pay_once(
    dialable_releases: list[str],
    relayed_releases: list[str],
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    directories = {"old": Path(os.environ["RELEASE_0_3_BIN"]), "new": programs.PROGRAM_DIRECTORY}

    def select_release(release: str) -> None:
        monkeypatch.setattr(programs, "PROGRAM_DIRECTORY", directories[release])

    select_release("old")
    with create_ledger_network(tmp_path) as network:
        network.start_ledgers()
        for release in dialable_releases:
            program = str(directories[release] / "larkspur-node")
            network.add_nodes(6 // len(dialable_releases), program=program)
        for release in relayed_releases:
            program = str(directories[release] / "larkspur-node")
            for _ in range(2):
                # The node does not listen on the advertised port, so it is relayed.
                address, port = network.get_node_endpoint(len(network.nodes)).split(":")
                network.add_nodes(1, "--advertise", f"{address}:{int(port) + 100}", program=program)
        wait_until(
            lambda: all(s["peer_count"] == len(network.nodes) - 1 for s in list_statuses(network)),
            120,
            "all nodes have admitted each other",
        )
        # Since 0.4.0, a deposit needs the log replicas, which are nodes.
        clients = {release: network.create_client(release, 10**9) for release in directories}
        for release, client in clients.items():
            select_release(release)
            content = Random(release).randbytes(100 << 20)
            saved = client.run_command("put", "-", stdin=content)
            assert saved["paid_chunk_count"] == saved["chunk_count"]
            assert saved["sent_bytes"] < 1.2 * len(content)
            client.run_command("get", saved["link"], tmp_path / f"{release}.copy")
            assert (tmp_path / f"{release}.copy").read_bytes() == content
        wait_until(
            lambda: min(map(len, fetch_holders(list_nodes(network)).values())) >= COPY_COUNT,
            30,
            "every holder has its copies",
        )
