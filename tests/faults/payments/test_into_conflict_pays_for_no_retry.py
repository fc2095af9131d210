"""P4: an addition to a project costs two more chunks, also if several run at once.

Six homes of one account each add one file. In the control, they run one after another.
"""

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file

HOME_COUNT = 6
BALANCE = 10**6
# Data, parity, manifest and mirror, and two chunks for the project, at the floor price.
EXPECTED_AMOUNT = 600


def test_into_conflict_pays_for_no_retry(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_custom_nodes([[]] * 5)
    clients = [network.create_client("home0", BALANCE)]
    for index in range(1, HOME_COUNT):
        clients.append(type(clients[0])(network.directory / f"home{index}"))
        clients[-1].run_command("init", "--recovery-key", clients[0].home / "recovery-kit.txt")
    network.proxy.reply_delay_s = 0.05
    processes = []
    for index, client in enumerate(clients):
        path = write_random_file(directory / f"clip{index}.mov", 100_000)
        processes.append(network.start_command(client, "put", path, "--into", "Film/Day01"))
        if IS_CONTROL:
            processes[-1].wait(120)
    amounts = [
        network.wait_for_outcome(item).require_success()["paid_amount"] for item in processes
    ]
    debit = BALANCE - clients[0].get_balance()
    expected_debit = HOME_COUNT * EXPECTED_AMOUNT
    assert_no_bug(
        debit > expected_debit, f"debit {debit}, expected {expected_debit}; runs paid {amounts}"
    )
