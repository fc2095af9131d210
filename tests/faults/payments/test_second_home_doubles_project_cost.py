"""M7: the cost of a project in `ls` is what was paid for it.

Two homes of one account add the same clip at the same time. In the control, they run in sequence.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file


def test_second_home_doubles_project_cost(stack, directory):
    network = start_network(stack, directory, 5)
    first = network.create_client("first", BALANCE)
    second, _ = network.recover_client("second", network.copy_recovery_kit(first))
    clip = write_random_file(directory / "clip.mov", 20 * MIB)
    processes = []
    for client in (first, second):
        arguments = ("put", clip, "--into", "Film", "--bwlimit", "5M")
        processes.append(network.start_command(client, *arguments))
        if IS_CONTROL:
            processes[-1].wait(120)
    for process in processes:
        network.wait_for_outcome(process).require_success()
    debit = BALANCE - first.get_balance()
    cost = sum(entry["cost"] for entry in first.run_command("ls")["entries"])
    assert_no_bug(cost != debit, f"the debit is {debit}, and ls has the cost {cost}")
