"""A network of 0.3.0 (in RELEASE_0_3_BIN) upgrades node by node under uploads and reads.

It then takes an extra standby and the greater weights. From then on, 0.3.0 is refused by name.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import programs
from harness.fault_network import BALANCE, FaultNetwork
from harness.postgresql import query_database, run_postgresql
from harness.programs import run_json_command, wait_until

pytestmark = pytest.mark.slow

NODE_COUNT = 14
LARGE_INDEX = 5
LAST_INDEX = NODE_COUNT - 1
REPAIR_TIMEOUT_S = 600


class Workload:
    """Uploads files with one release, and reads each of them and an earlier one back."""

    def __init__(self, network, name, program_directory):
        self.client = network.create_client(name, BALANCE)
        self.program_directory = program_directory
        self.uploads = []
        self.cost = 0
        self._path = network.directory / f"{name}.bin"

    def try_command(self, *arguments):
        program = str(self.program_directory / "larkspur")
        return run_json_command([program, *self.client.build_command(*arguments)[1:]])

    def check_upload(self, link, content):
        self.try_command("get", link, self._path).require_success()
        assert self._path.read_bytes() == content
        self._path.unlink()

    def run_until(self, stop_event):
        while not stop_event.wait(1):
            content = os.urandom(2_500_000)
            self._path.write_bytes(content)
            output = self.try_command("put", self._path).require_success()
            self._path.unlink()
            self.uploads.append((output["link"], content))
            self.cost += output["paid_amount"]
            self.check_upload(*self.uploads[-1])
            self.check_upload(*self.uploads[len(self.uploads) // 2])


def wait_for_upload(workload, run):
    upload_count = len(workload.uploads)
    wait_until(lambda: len(workload.uploads) > upload_count or run.done(), 120, "an upload ends")


def upgrade_node(network, index):
    node = network.nodes[index]
    node.stop()
    node.command[0] = str(programs.PROGRAM_DIRECTORY / "larkspur-node")
    if index == LARGE_INDEX:
        node.command[node.command.index("--positions") + 1] = "256"
    node.start()
    network.wait_for_nodes()


def count_missing_copies(network, copy_count):
    indexes = range(NODE_COUNT)
    stores = [network.list_chunks(index) for index in indexes]
    positions = [{} for _ in indexes]  # By their first byte, of which each node has every value.
    for index in indexes:
        for text in network.fetch_node_status(index)["positions"]:
            positions[index].setdefault(text[:2], []).append(int(text, 16))
    missing_count = 0
    for address in set().union(*stores):
        distances = [min(p ^ int(address, 16) for p in node[address[:2]]) for node in positions]
        holders = sorted(indexes, key=distances.__getitem__)[:copy_count]
        missing_count += sum(address not in stores[index] for index in holders)
    return missing_count


def wait_for_copies(network, copy_count):
    description = f"the {copy_count} nearest nodes have each chunk"
    wait_until(lambda: not count_missing_copies(network, copy_count), REPAIR_TIMEOUT_S, description)


@pytest.mark.parametrize("database", ["sqlite", "postgresql"])
def test_upgraded_network_adopts_new_ranking(stack, directory, database):
    url = stack.enter_context(run_postgresql()) if database == "postgresql" else ""
    new_programs, old_programs = programs.PROGRAM_DIRECTORY, Path(os.environ["RELEASE_0_3_BIN"])
    programs.PROGRAM_DIRECTORY = old_programs
    network = FaultNetwork(directory, stack, standby_refill_delay_s=100)
    network.start_ledgers("--database", url)
    network.add_custom_nodes(
        [("--positions", 64 if index == LARGE_INDEX else 16) for index in range(NODE_COUNT)]
    )
    old, new = Workload(network, "old", old_programs), Workload(network, "new", new_programs)
    programs.PROGRAM_DIRECTORY = new_programs
    pool = stack.enter_context(ThreadPoolExecutor())
    old_stop, new_stop = threading.Event(), threading.Event()
    stack.callback(old_stop.set)
    stack.callback(new_stop.set)
    old_run, new_run = pool.submit(old.run_until, old_stop), pool.submit(new.run_until, new_stop)

    for index in range(LAST_INDEX):
        upgrade_node(network, index)
        wait_for_upload(old, old_run)
        if index == NODE_COUNT // 2:
            network.replica_node_count = 3
            network.start_ledgers()
    refusal = network.try_command("publish", "--param", "extra_standby_count=1")
    assert refusal.get_error_code() == "permission_denied"
    assert network.run_command("status")["version_2_node_count"] == 1
    upgrade_node(network, LAST_INDEX)
    assert network.fetch_node_status(LARGE_INDEX)["position_count"] == 64
    old_stop.set()
    old_run.result()

    network.run_command("publish", "--param", "extra_standby_count=1")
    wait_for_copies(network, 5)
    network.run_command("publish", "--param", "max_position_count=256")
    wait_until(
        lambda: network.fetch_node_status(LARGE_INDEX)["position_count"] == 256,
        REPAIR_TIMEOUT_S,
        "the large node has all its bands",
    )
    wait_for_upload(new, new_run)
    new_stop.set()
    new_run.result()
    wait_for_copies(network, 8)

    (directory / "late").write_bytes(os.urandom(1000))
    assert old.try_command("put", directory / "late").get_error_code() == "unsupported_version"
    error = old.try_command("get", old.uploads[0][0], directory / "copy").output["error"]
    assert "does not support protocol version larkspur/2" in error["message"]
    old.program_directory = new_programs
    for workload in (old, new):
        for upload in workload.uploads:
            workload.check_upload(*upload)
        balance = workload.try_command("wallet", "balance").require_success()["balance"]
        assert balance == BALANCE - workload.cost
    addresses = set().union(*map(network.list_chunks, range(NODE_COUNT)))
    query = "SELECT count(*) FROM payments"
    payment_count = query_database(url, query)[0][0] if url else network.count_payments()
    assert old.cost + new.cost == 100 * payment_count <= 100 * len(addresses)
    assert network.run_command("check")["is_balanced"]
