"""A payment whose answer was lost is not reported if its retry gets `permission_denied`.

The ledger debits a batch of a `put`, and the connection breaks before the answer. Another computer
rotates the account's key before the retry. The amounts that `put` reports must cover the debit.
In the control the key is not rotated.
"""

import signal

from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_lost_payment_answer_is_reported_after_rotation(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(7, "--positions", 16)
    client = network.create_client("client", BALANCE)
    other_client, recovery = network.recover_client("other", network.copy_recovery_kit(client))
    recovery.require_success()

    network.proxy.hold_replies = lambda: network.count_payments() > 0
    process = network.start_command(client, "put", write_random_file(directory / "clip", 24 * MIB))
    wait_until(network.count_payments, 60, "the ledger has debited a batch")
    process.send_signal(signal.SIGSTOP)
    network.proxy.close_connections()
    network.proxy.hold_replies = lambda: False
    if not IS_CONTROL:
        other_client.run_command("key", "rotate")
    process.send_signal(signal.SIGCONT)
    outcome = network.wait_for_outcome(process)

    debited_amount = BALANCE - other_client.get_balance()
    require_condition(debited_amount > 0, "the account is debited")
    amount_keys = ("paid_amount", "unconfirmed_amount")
    reported_amount = sum(outcome.output.get(key, 0) for key in amount_keys)
    assert_no_bug(
        reported_amount < debited_amount,
        f"the debit is {debited_amount} units, and paid_amount and unconfirmed_amount sum to "
        f"{reported_amount}; put: {describe_outcome(outcome)}",
    )
