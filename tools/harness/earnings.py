"""Networks in which a volunteer has earnings, for tests of payouts."""

import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness.daemon import Daemon
from harness.devnet import Client
from harness.fault_network import FaultNetwork, start_network
from harness.footage import write_random_file
from harness.programs import Outcome, build_command, run_json_command, wait_until

COPY_ENDPOINT = "127.199.0.1:17400"


def start_earning_network(
    stack: ExitStack,
    directory: Path,
    node_count: int = 7,
    replica_node_count: int = 0,
    **parameters: object,
) -> FaultNetwork:
    """Has epochs of 1 s, frequent audits and high prices, so that nodes earn within seconds."""
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9} | parameters
    arguments = ("--audit-interval", "0.05s")
    return start_network(stack, directory, node_count, arguments, replica_node_count, **parameters)


def accrue_earnings(
    network: FaultNetwork, clip_size: int = 5000, threshold: int = 0, timeout_s: float = 120
) -> tuple[Client, Client]:
    """Returns a payer, and a volunteer whose balance exceeds `threshold` and no longer grows."""
    payer = network.create_client("payer", 10**11)
    volunteer = Client(network.directory / "operator0")
    payer.run_command("put", write_random_file(network.directory / "clip", clip_size))
    wait_until(lambda: volunteer.get_balance() > threshold, timeout_s, "the volunteer has earnings")
    stop_epochs(network)
    return payer, volunteer


def stop_epochs(network: FaultNetwork) -> None:
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)


def start_ledger_copy(stack: ExitStack, network: FaultNetwork) -> Callable[..., Outcome]:
    """Serves a copy of the ledger's directory too, and returns its `try_command`."""
    network.stop_ledgers()
    copy = shutil.copytree(network.ledger_directory, network.directory / "copy")
    network.start_ledgers()
    serve = build_command("larkspur-ledger", "serve", "--dir", copy, "--listen", COPY_ENDPOINT)
    stack.callback(Daemon(serve, network.directory / "copy.log").kill)
    command = build_command("larkspur-ledger", "--dir", copy, "--connect", COPY_ENDPOINT)

    def try_command(*arguments: str) -> Outcome:
        return run_json_command([*command, *arguments])

    try_command("invitations").require_success()
    return try_command


def pay_out_on_both_ledgers(
    network: FaultNetwork, try_copy_command: Callable[..., Outcome], is_concurrent: bool
) -> list[Outcome]:
    """Pauses the nodes for 0.5 s, so that concurrent payouts overlap."""
    for node in network.nodes:
        node.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(2 if is_concurrent else 1) as executor:
        payouts = [
            executor.submit(network.try_command, "payout", "--reference", "january"),
            executor.submit(try_copy_command, "payout", "--reference", "2027-01"),
        ]
        time.sleep(0.5)
        for node in network.nodes:
            node.send_signal(signal.SIGCONT)
    return [payout.result() for payout in payouts]
