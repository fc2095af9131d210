"""Under uploads and deposits, a standby takes payments within 15 s of the writer's loss.

No command fails, no confirmed change is lost, and the old writer confirms nothing when it returns.
"""

import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.daemon import Daemon
from harness.fault_network import BALANCE
from harness.fault_test import assert_no_bug, describe_outcome, log_message, require_condition
from harness.ledger import LedgerNetwork
from harness.postgresql import run_postgresql
from harness.programs import wait_until
from harness.uploads import run_uploads

MAX_TAKEOVER_S = 15
WRITER_GROUP_ID = 61000


def cut_off_writer(endpoint):
    """Drops the writer's packets, except those to a database server on 127.0.0.1."""
    rules = f"""table ip outage {{ chain output {{
        type filter hook output priority 0
        meta skgid {WRITER_GROUP_ID} ip daddr != 127.0.0.1 drop
        ip daddr {endpoint.split(":")[0]} drop
        ip saddr {endpoint.split(":")[0]} drop
    }}; }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def get_log_state(network, index):
    return network.run_command("replica", "list", "--connect", network.endpoints[index])["state"]


def start_ledgers(stack, directory, layout):
    """Returns the network. Process 0 writes, with its own directory and group id."""
    network = LedgerNetwork(directory, stack, 2, {})
    urls = [stack.enter_context(run_postgresql()) for _ in range(LAYOUTS[layout])]
    network.start_ledgers(*(("--database", urls[0]) if urls else ()))
    network.add_nodes(7, "--positions", 16)
    network.stop_ledgers()
    network.run_command("backup", directory / "backup")
    for index, name in enumerate(("writer", "standby")):
        command = list(network.ledgers[index].command)
        command[command.index("--dir") + 1] = str(directory / name)
        if index == 0 or layout == "shared_postgresql":
            shutil.copytree(network.ledger_directory, directory / name)
        else:
            database = ["--database", urls[1]] if urls else []
            if urls:
                command[command.index("--database") + 1] = urls[1]
            restore = ["restore", directory / "backup", "--dir", directory / name, *database]
            subprocess.run([command[0], *restore], check=True)
        options = {"group": WRITER_GROUP_ID} if index == 0 else {}
        network.ledgers[index] = Daemon(command, directory / f"{name}.log", **options)
        stack.callback(network.ledgers[index].kill)
        expected = ("writing", "standby")[index]
        wait_until(lambda i=index, e=expected: get_log_state(network, i) == e, 30, expected)
    return network


def deposit_until_stopped(network, account, stop):
    """Returns the number of confirmed deposits of 1."""
    count = 0
    while not stop.is_set():
        network.run_command("deposit", account, 1, "--reference", f"deposit-{count}")
        count += 1
    return count


# The number of PostgreSQL servers.
LAYOUTS = {"sqlite": 0, "shared_postgresql": 1, "own_postgresql": 2}


@pytest.mark.parametrize("fault", ["destroyed", "paused", "cut_off"])
@pytest.mark.parametrize(
    "layout",
    ["sqlite", *(pytest.param(name, marks=pytest.mark.slow) for name in list(LAYOUTS)[1:])],
)
def test_standby_replaces_lost_writer(stack, directory, layout, fault):
    network = start_ledgers(stack, directory, layout)
    writer = network.ledgers[0]
    clients = [network.create_client(f"client{index}", BALANCE) for index in range(2)]
    saver = network.create_client("saver")
    executor = stack.enter_context(ThreadPoolExecutor(1))
    stop = threading.Event()
    stack.callback(stop.set)
    deposits = executor.submit(deposit_until_stopped, network, saver.get_account(), stop)

    with run_uploads(clients) as load:
        if fault == "paused":
            writer.send_signal(signal.SIGSTOP)
        else:
            cut_off_writer(network.endpoints[0])
        if fault == "destroyed":
            writer.kill()
            shutil.rmtree(directory / "writer")
        fault_time = time.monotonic()
        clients[0].run_command("wallet", "balance")
        log_message(f"the standby answers after {time.monotonic() - fault_time:.1f} s")
        load.wait_for_progress()
        require_condition(get_log_state(network, 1) == "writing", "the standby writes")

        if fault != "destroyed":
            writer.send_signal(signal.SIGCONT)
            subprocess.run(["nft", "flush", "ruleset"], check=True)
            arguments = ("--reference", "old", "--connect", network.endpoints[0], "--timeout", "5s")
            outcome = network.try_command("deposit", saver.get_account(), 1000, *arguments)
            assert_no_bug(outcome.exit_status == 0, f"the old writer: {describe_outcome(outcome)}")
            wait_until(lambda: get_log_state(network, 0) == "fenced", 30, "the old writer follows")
            load.wait_for_progress()
    stop.set()
    deposit_count = deposits.result()

    slowest_s = max(upload.duration_s for upload in load.uploads)
    assert_no_bug(
        slowest_s > MAX_TAKEOVER_S, f"the slowest of {len(load.uploads)} uploads: {slowest_s:.1f} s"
    )
    expected = [BALANCE - sum(load.list_prices(client).values()) for client in clients]
    expected.append(deposit_count)
    balances = [client.get_balance() for client in (*clients, saver)]
    assert_no_bug(balances != expected, f"balances {balances}, expected {expected}")
    status = network.run_command("status")
    state = (status["log_state"], status["is_restore_pending"])
    assert_no_bug(state != ("writing", False), f"log_state and is_restore_pending: {state}")
    network.run_command("check")
