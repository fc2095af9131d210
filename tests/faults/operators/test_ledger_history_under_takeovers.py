"""The clients' recorded history stays right while the writer and the log replicas fail under load.

Each confirmed payment, deposit, transfer, payout and catalog record takes effect exactly once, and
a replaced writer confirms nothing. One case upgrades the ledgers and nodes of `LAST_RELEASE_BIN`.
"""

import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import programs
from harness.administration import CURRENT_PROGRAM_DIRECTORY
from harness.daemon import Daemon
from harness.fault_test import assert_no_bug, describe_outcome, log_message
from harness.ledger import LedgerNetwork
from harness.ledger_history import LedgerHistory, record_history
from harness.postgresql import run_postgresql
from harness.programs import build_command, wait_until

pytestmark = pytest.mark.slow

FIRST_GROUP_ID = 61000
LEDGER_COUNT = 3
REPLICA_COUNT = 5
NODE_COUNT = 9
EARNING_PARAMETERS = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
WRITER_FAULTS = ("kill", "pause", "cut_off", "old_disk", "destroy")
REPLICA_FAULTS = ("kill", "pause", "old_disk", "empty_disk", "pause")


def start_network(stack: ExitStack, directory: Path, url: str | None) -> LedgerNetwork:
    network = LedgerNetwork(directory, stack, LEDGER_COUNT, EARNING_PARAMETERS)
    replicas = [f"--replica={network.get_node_endpoint(index)}" for index in range(REPLICA_COUNT)]
    command = build_command("larkspur-ledger", "serve", "--dir", network.ledger_directory)
    command += ["--listen", network.endpoints[0], "--audit-interval", "0.05s", *replicas]
    command += ["--database", url] if url else []
    network.ledgers = [Daemon(command, directory / "ledger.log")]
    stack.callback(network.ledgers[0].kill)
    network.add_nodes(NODE_COUNT, "--positions", 16)
    network.wait_for_replicas()
    return network


def replace_option(command: list[str], name: str, value: object) -> list[str]:
    index = command.index(name) + 1
    return [*command[:index], str(value), *command[index + 1 :]]


class LedgerHosts:
    """Ledger processes with directories and group ids of their own, which start with --standby."""

    def __init__(self, stack: ExitStack, network: LedgerNetwork, layout: str) -> None:
        self._stack, self._network, self._layout = stack, network, layout
        self._backup = network.directory / "backup"
        network.run_command("backup", self._backup)
        network.stop_ledgers()
        self._command = [*network.ledgers[0].command, "--standby"]
        self.daemons = [self.start_from_backup(index) for index in range(LEDGER_COUNT)]

    def start_from_backup(self, index: int) -> Daemon:
        directory = self._network.directory / f"host{index}"
        shutil.rmtree(directory, ignore_errors=True)
        command = replace_option(self._command, "--dir", directory)
        command = replace_option(command, "--listen", self._network.endpoints[index])
        if self._layout == "shared_postgresql":
            shutil.copytree(self._network.ledger_directory, directory)
        else:
            restore = build_command("larkspur-ledger", "restore", self._backup, "--dir", directory)
            if self._layout == "own_postgresql":
                url = self._stack.enter_context(run_postgresql())
                restore += ["--database", url]
                command = replace_option(command, "--database", url)
            subprocess.run(restore, check=True, capture_output=True)
        daemon = Daemon(command, directory.with_suffix(".log"), group=FIRST_GROUP_ID + index)
        self._stack.callback(daemon.kill)
        return daemon

    def get_state(self, index: int) -> str | None:
        # The command waits 2 s for a paused replica.
        options = ("--connect", self._network.endpoints[index], "--timeout", "5s")
        return self._network.try_command("replica", "list", *options).output.get("state")

    def find_writer(self) -> int:
        def list_writers() -> list[int]:
            return [index for index in range(LEDGER_COUNT) if self.get_state(index) == "writing"]

        return wait_until(list_writers, 60, "a process writes")[0]

    def inject_fault(self, fault: str, history: LedgerHistory) -> None:
        """Keeps the writer out until the clients have made progress without it."""
        index = self.find_writer()
        daemon, endpoint = self.daemons[index], self._network.endpoints[index]
        log_message(f"writer {index}: {fault}")
        if fault in ("cut_off", "destroy"):
            rules = f"""table ip outage {{ chain output {{
                type filter hook output priority 0
                meta skgid {FIRST_GROUP_ID + index} drop
                ip daddr {endpoint.split(":")[0]} drop
            }}; }}
            """
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        if fault == "pause":
            daemon.send_signal(signal.SIGSTOP)
        elif fault != "cut_off":
            daemon.kill()
        history.wait_for_progress()
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        if fault in ("pause", "cut_off"):
            daemon.send_signal(signal.SIGCONT)
        elif fault == "kill":
            daemon.start()
        else:
            self.daemons[index] = self.start_from_backup(index)
        options = ("--reference", "old-writer", "--connect", endpoint, "--timeout", "2s")
        outcome = self._network.try_command("deposit", history.accounts[0], 7, *options)
        assert_no_bug(outcome.exit_status == 0, f"the old writer: {describe_outcome(outcome)}")
        wait_until(lambda: self.get_state(index) == "standby", 60, "the old writer follows")


def interrupt_replica(stack: ExitStack, network: LedgerNetwork, index: int, fault: str) -> None:
    """The replica returns when `stack` closes."""
    log_message(f"replica {index}: {fault}")
    node = network.nodes[index]
    if fault == "pause":
        node.send_signal(signal.SIGSTOP)
        stack.callback(node.send_signal, signal.SIGCONT)
        return
    node.kill()
    stack.callback(node.start)
    if fault != "kill":
        for path in network.get_data_directory(index).glob("ledger_log.sqlite*"):
            path.unlink()
    if fault == "old_disk":
        for path in (network.directory / f"old-log{index}").iterdir():
            shutil.copy(path, network.get_data_directory(index))


def save_replica_logs(network: LedgerNetwork) -> None:
    for index, node in enumerate(network.nodes[:REPLICA_COUNT]):
        (copy := network.directory / f"old-log{index}").mkdir()
        node.send_signal(signal.SIGSTOP)
        for path in network.get_data_directory(index).glob("ledger_log.sqlite*"):
            shutil.copy(path, copy)
        node.send_signal(signal.SIGCONT)
        assert (copy / "ledger_log.sqlite").exists()


@pytest.mark.parametrize("layout", ["sqlite", "shared_postgresql", "own_postgresql"])
def test_history_under_takeovers(stack: ExitStack, directory: Path, layout: str) -> None:
    url = None if layout == "sqlite" else stack.enter_context(run_postgresql())
    network = start_network(stack, directory, url)
    hosts = LedgerHosts(stack, network, layout)
    generator = random.Random(layout)
    with record_history(network) as history:
        save_replica_logs(network)
        for writer_fault, replica_fault in zip(WRITER_FAULTS, REPLICA_FAULTS, strict=True):
            first_index, second_index = generator.sample(range(REPLICA_COUNT), 2)
            with ExitStack() as outage:
                interrupt_replica(outage, network, first_index, replica_fault)
                interrupt_replica(outage, network, second_index, "kill")
                time.sleep(generator.random())
                hosts.inject_fault(writer_fault, history)
            wait_until(lambda: not set(network.list_replica_states()) - {"current"}, 60, "return")
    for endpoint in network.endpoints:
        network.run_command("check", "--connect", endpoint)


def test_history_while_the_set_shrinks(stack: ExitStack, directory: Path) -> None:
    """Three of five replicas fail one after another, and the writer fails around each change."""
    network = start_network(stack, directory, None)
    hosts = LedgerHosts(stack, network, "sqlite")

    def count_members() -> int:
        return int(network.run_command("status")["replica_count"])

    with record_history(network) as history:
        for index, writer_fault in enumerate(("old_disk", "pause")):
            interrupt_replica(stack, network, index, ("kill", "pause")[index])
            wait_until(lambda i=index: count_members() < REPLICA_COUNT - i, 120, "it is removed", 1)
            hosts.inject_fault(writer_fault, history)
        interrupt_replica(stack, network, 2, "kill")
        hosts.inject_fault("destroy", history)


def test_history_under_rolling_upgrade(stack: ExitStack, directory: Path) -> None:
    programs.PROGRAM_DIRECTORY = Path(os.environ["LAST_RELEASE_BIN"])
    network = start_network(stack, directory, stack.enter_context(run_postgresql()))
    for index, endpoint in enumerate(network.endpoints[1:], 1):
        command = replace_option(network.ledgers[0].command, "--listen", endpoint)
        network.ledgers.append(Daemon(command, directory / f"ledger{index}.log"))
        stack.callback(network.ledgers[index].kill)

    def upgrade_daemon(daemon: Daemon, *options: str) -> None:
        daemon.stop()
        program = CURRENT_PROGRAM_DIRECTORY / Path(daemon.command[0]).name
        daemon.command = [str(program), *daemon.command[1:], *options]
        daemon.start()

    with record_history(network) as history:
        for index, ledger in enumerate(network.ledgers):
            log_message(f"upgrading ledger {index}")
            upgrade_daemon(ledger, *(["--standby"] if index > 0 else []))
            history.wait_for_progress()
            # The released processes that remain write in the term of a new one.
            network.ledgers[0].send_signal(signal.SIGSTOP)
            history.wait_for_progress()
            network.ledgers[0].send_signal(signal.SIGCONT)
            history.wait_for_progress()
        for node in network.nodes[:REPLICA_COUNT]:
            upgrade_daemon(node)
            history.wait_for_progress()
