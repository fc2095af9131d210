"""After lost commits, the ledger replays a revocation, and the next `revoke-node` takes effect.

The database is replaced by a lagging copy while the ledger runs. In the control the ledger process
is then restarted.
"""

import shutil
import subprocess
from pathlib import Path

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.postgresql import BIN_DIRECTORY, run_postgresql
from harness.programs import wait_until

NODE_COUNT = 8
REVOCATION_TIMEOUT_S = 240


def run_as_postgres(server_directory: Path, program: str, *arguments: object) -> None:
    command = [str(BIN_DIRECTORY / program), *map(str, arguments)]
    subprocess.run(
        command, check=True, cwd=server_directory, user="postgres", stdout=subprocess.DEVNULL
    )


def promote_copy(server_directory: Path) -> None:
    run_as_postgres(server_directory, "pg_ctl", "-D", "data", "stop", "-m", "immediate")
    shutil.rmtree(server_directory / "data")
    (server_directory / "copy").rename(server_directory / "data")
    settings = f"-c listen_addresses= -c unix_socket_directories={server_directory}"
    run_as_postgres(server_directory, "pg_ctl", "-D", "data", "start", "-o", settings, "-l", "log")


def wait_for_peer_count(network: LedgerNetwork, peer_count: int) -> None:
    wait_until(
        lambda: network.fetch_node_status(0)["peer_count"] == peer_count,
        REVOCATION_TIMEOUT_S,
        f"node 0 has {peer_count} peers",
    )


@pytest.mark.slow
def test_revocations_survive_lost_commit(directory):
    with run_postgresql() as url, create_ledger_network(directory) as network:
        server_directory = Path(url.split("host=")[1])
        network.start_ledgers("--database", url)
        network.add_nodes(NODE_COUNT)
        account = network.create_client("client").get_account()
        wait_for_peer_count(network, NODE_COUNT - 1)
        run_as_postgres(server_directory, "pg_basebackup", "-d", url, "-D", "copy", "-c", "fast")
        first_id, second_id = network.node_ids[-2:]
        for index in range(20):
            network.run_command("deposit", account, 1000, "--reference", f"bank-{index}")
        network.run_command("revoke-node", first_id)
        wait_for_peer_count(network, NODE_COUNT - 2)

        promote_copy(server_directory)
        for index in range(20):
            network.run_command("deposit", account, 1000, "--reference", f"bank-{index}")
        if IS_CONTROL:
            network.start_ledgers()
        nodes = {node["node_id"]: node for node in network.run_command("nodes")["nodes"]}
        is_recovered = nodes[first_id]["is_revoked"]
        revocation = network.run_command("revoke-node", second_id)
        try:
            wait_for_peer_count(network, NODE_COUNT - 3)
            is_excluded = True
        except TimeoutError:
            is_excluded = False
        assert_no_bug(
            not (is_recovered and is_excluded),
            f"first revocation in the accounts: {is_recovered}; second revoke-node "
            f"got sequence {revocation['sequence']}; its node left the peer table within "
            f"{REVOCATION_TIMEOUT_S} s: {is_excluded}",
        )
