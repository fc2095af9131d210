"""Running ledgers, nodes and clients adopt a published network file."""

import json
import os
import shutil
import subprocess

import pytest

from harness.ledger import create_ledger_network
from harness.programs import wait_until

NODE_COUNT = 5


@pytest.fixture
def network(tmp_path):
    with create_ledger_network(tmp_path, ledger_count=2) as ledger_network:
        # Only the ledger's own copy is rewritten by `publish`.
        ledger_network.network_file = shutil.copy(
            ledger_network.network_file, tmp_path / "first.json"
        )
        ledger_network.start_ledgers()
        ledger_network.add_nodes(NODE_COUNT)
        yield ledger_network


def wait_for_price(network, price, indexes=range(NODE_COUNT)):
    def has_price():
        try:
            return all(network.fetch_node_status(index)["price"] == price for index in indexes)
        except OSError:
            return False

    wait_until(has_price, 60, f"the nodes quote {price}")


def test_new_price_applies_to_new_chunks_only(network):
    client = network.create_client("client", 10**9)
    old = client.run_command("put", "-", stdin=b"footage")
    publish = ("publish", "--param", "price_floor=2000", "price_ceiling=9000")
    assert [network.run_command(*publish)["sequence"] for _ in range(2)] == [1, 1]
    wait_for_price(network, 2000)
    status = ("status", "--connect", network.endpoints[1])
    shutil.copy(network.network_file, network.ledger_directory / "network.json")
    wait_until(lambda: network.run_command(*status)["network_sequence"], 60, "both ledgers have it")

    new = client.run_command("put", "-", stdin=b"new footage")
    assert new["paid_amount"] == 2000 * new["paid_chunk_count"] > 0
    repeated = client.run_command("put", "-", stdin=b"footage")
    assert (repeated["link"], repeated["paid_amount"]) == (old["link"], 0)

    network.stop_ledgers()
    for node in network.nodes:
        node.stop()
    network.nodes[0].start()
    wait_for_price(network, 2000, [0])


def test_running_upload_continues_at_new_price(network, tmp_path):
    client = network.create_client("client", 10**9)
    command = client.build_command("put", "-", "--unchecked-stdin", "--json")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdin.write(os.urandom(8 << 20))
        wait_until(lambda: client.get_balance() < 10**9, 60, "a chunk is paid")
        network.run_command("publish", "--param", "price_floor=2000", "price_ceiling=9000")
        wait_for_price(network, 2000)
        result = json.loads(process.communicate(os.urandom(8 << 20))[0])
    assert process.returncode == 0, result
    assert 8 * 2000 < result["paid_amount"] < 2000 * result["chunk_count"]
    assert result["paid_chunk_count"] == result["chunk_count"]


def test_section_depth_rises_by_one_step_and_never_falls(network):
    client = network.create_client("client", 10**9)
    link = client.run_command("put", "-", stdin=b"footage")["link"]
    for assignment in ("section_depth=2", "group_size=3", "slot_count=16", "prise_floor=5"):
        assert network.try_command("publish", "--param", assignment).exit_status == 2
    network.run_command("publish", "--param", "section_depth=1")

    def is_move_complete():
        status = network.run_command("status")
        keys = ("outdated_node_count", "splitting_node_count", "handing_off_node_count")
        return all(status[key] == 0 for key in keys)

    wait_until(is_move_complete, 120, "all nodes have moved")
    client.run_command("verify", link)
    assert network.try_command("publish", "--param", "section_depth=0").exit_status == 2


def test_node_that_was_off_learns_from_peers(network):
    network.nodes[4].stop()
    network.run_command("publish", "--param", "price_floor=200")
    wait_for_price(network, 200, range(4))
    network.stop_ledgers()
    network.nodes[4].start()
    wait_for_price(network, 200)


def test_client_finds_ledger_that_has_moved(network):
    client = network.create_client("client", 10**9)
    network.endpoints = [network.endpoints[0].rpartition(":")[0] + ":7999"]
    network.start_ledgers()
    network.run_command(
        "publish", "--connect", *network.endpoints, "--endpoint", *network.endpoints
    )
    assert client.run_command("put", "-", stdin=os.urandom(100))["paid_amount"] > 0
    stored = json.loads((client.home / "network.json").read_text())
    assert stored["ledger"]["endpoints"] == network.endpoints


def test_dead_endpoint_needs_force(network):
    endpoint = network.endpoints[0].rpartition(":")[0] + ":7999"
    publish = ("publish", "--connect", network.endpoints[0], "--endpoint", endpoint)
    assert network.try_command(*publish).get_error_code() == "invalid_argument"
    assert network.run_command("status")["network_sequence"] == 0
    assert network.run_command(*publish, "--force")["sequence"] == 1


def test_older_and_forged_files_are_refused(network, tmp_path):
    client = network.create_client("client")
    published = network.run_command("publish", "--param", "price_floor=200")["network_file"]
    older = shutil.copy(published, tmp_path / "older.json")
    network.run_command("publish", "--param", "price_floor=300")
    client.run_command("init", "--network", published)
    forged = tmp_path / "forged.json"
    forged.write_text(json.dumps(json.loads(older.read_text()) | {"sequence": 3}))
    for path in (older, forged, network.network_file):
        assert (
            client.try_command("init", "--network", path).get_error_code() == "invalid_network_file"
        )
    assert json.loads((client.home / "network.json").read_text())["sequence"] == 2
