"""M14: two running copies of the accounts must not both confirm a payout of the same earnings.

A short stall of the nodes makes the two commands overlap. In the control, they run in sequence.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.daemon import Daemon
from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import build_command, run_json_command, wait_until

COPY_ENDPOINT = "127.199.0.1:17400"


def test_two_ledgers_pay_earnings_once(stack, directory):
    parameters = {"epoch_s": 1, "price_floor": 10**8, "price_ceiling": 10**9}
    network = start_network(
        stack, directory, 5, ("--audit-interval", "0.05s"), replica_node_count=5, **parameters
    )
    payer, volunteer = network.create_client("payer", 10**11), Client(directory / "operator0")
    payer.run_command("put", write_random_file(directory / "clip"))
    wait_until(lambda: volunteer.get_balance() > 0, 120, "the volunteer has earnings")
    network.run_command("publish", "--param", "epoch_s=86400")
    time.sleep(3)
    earnings = volunteer.get_balance()
    network.stop_ledgers()
    copy = shutil.copytree(network.ledger_directory, directory / "copy")
    network.start_ledgers()
    serve = build_command("larkspur-ledger", "serve", "--dir", copy, "--listen", COPY_ENDPOINT)
    stack.callback(Daemon(serve, directory / "copy.log").kill)
    command = build_command("larkspur-ledger", "--dir", copy, "--connect", COPY_ENDPOINT)
    run_json_command([*command, "invitations"]).require_success()

    for node in network.nodes:
        node.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
        payouts = [
            executor.submit(network.try_command, "payout", "--reference", "january"),
            executor.submit(run_json_command, [*command, "payout", "--reference", "2027-01"]),
        ]
        time.sleep(0.5)
        for node in network.nodes:
            node.send_signal(signal.SIGCONT)
    amounts = [payout.result().output.get("total_amount", 0) for payout in payouts]
    assert_no_bug(sum(amounts) > earnings, f"{earnings} earned, {amounts} paid out")
