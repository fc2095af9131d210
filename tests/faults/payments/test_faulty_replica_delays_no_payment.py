"""Payments need a majority of the log replicas, and wait for no other one."""

import os
import signal
import time

import pytest
from nacl.signing import SigningKey

from harness.fault_network import BALANCE, FaultNetwork, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.ledger_proxy import LedgerProxy
from harness.rpc import (
    RpcConnection,
    create_context_from_seed,
    decode_fields,
    encode_field,
    format_account,
)

COLLECT_ATTESTATIONS, GET_BEACON, OPEN_ACCOUNT, PAY = 23, 60, 64, 66
MAX_PAUSE_S = 1
PAYMENT_INTERVAL_S = 0.1
# The fault outlasts the 10 s timeout of a call.
FAULT_START_INDEX, FAULT_END_INDEX, PAYMENT_COUNT = 10, 120, 150


def call_method(connection, method, body=b""):
    status, response, _ = connection.call_method(method, body)
    assert status == 0, response
    return decode_fields(response)


def build_payment(node, beacon):
    address = encode_field(1, os.urandom(32))
    attestations = call_method(node, COLLECT_ATTESTATIONS, address + encode_field(2, beacon))[1]
    quotes = b"".join(encode_field(2, decode_fields(item)[2][0]) for item in attestations)
    return encode_field(1, os.urandom(32)) + encode_field(2, address + quotes)


class ProxiedReplicaNetwork(FaultNetwork):
    """The ledger reaches node 0, as a replica, through `proxy`."""

    def _prepare_replica_arguments(self):
        host, port = self.get_node_endpoint(0).split(":")
        self.proxy = LedgerProxy((host, int(port) + 10), (host, int(port)))
        return ("--replica", f"{host}:{int(port) + 10}", *map(self.get_node_endpoint, (1, 2)))

    def set_fault(self, fault, is_active):
        if fault == "slow":
            self.proxy.reply_delay_s = 3.2 if is_active else 0
        elif fault == "paused":
            self.nodes[0].send_signal(signal.SIGSTOP if is_active else signal.SIGCONT)
        elif is_active:
            self.nodes[0].kill()
        else:
            self.nodes[0].start()


def prepare_payments(stack, directory, payment_count):
    """Returns a network, a funded connection to its ledger, and unsent Pay requests."""
    network = ProxiedReplicaNetwork(directory, stack)
    network.start_ledgers()
    network.add_nodes(5)
    network.wait_for_nodes()
    key = SigningKey.generate()
    context = create_context_from_seed(directory / "account.pem", bytes(key))
    ledger, node = (
        RpcConnection(context, network.network_file, endpoint)
        for endpoint in (network.endpoints[0], network.get_node_endpoint(4))
    )
    call_method(ledger, OPEN_ACCOUNT)
    account = format_account(bytes(key.verify_key))
    network.run_command("deposit", account, BALANCE, "--reference", "bank-1")
    network.run_command("status")  # Its census ranks the signers of the quotes.
    beacon = call_method(ledger, GET_BEACON)[1][0]
    return network, ledger, [build_payment(node, beacon) for _ in range(payment_count)]


@pytest.mark.parametrize("fault", ["killed", "paused", "slow"])
def test_faulty_replica_delays_no_payment(stack, directory, fault):
    network, ledger, requests = prepare_payments(stack, directory, PAYMENT_COUNT)
    durations_s = []
    for index, request in enumerate(requests):
        if index in (FAULT_START_INDEX, FAULT_END_INDEX) and not IS_CONTROL:
            network.set_fault(fault, index == FAULT_START_INDEX)
        start_time = time.monotonic()
        call_method(ledger, PAY, request)
        durations_s.append(time.monotonic() - start_time)
        time.sleep(PAYMENT_INTERVAL_S)
    assert network.count_payments() == PAYMENT_COUNT
    assert_no_bug(max(durations_s) > MAX_PAUSE_S, f"a payment took {max(durations_s):.3f} s")


def test_payment_is_not_confirmed_while_majority_is_paused(stack, directory):
    """A paused replica keeps its connection, so the ledger learns of the fault only by waiting."""
    network, ledger, (request,) = prepare_payments(stack, directory, 1)
    for node in network.nodes[1:3]:
        node.send_signal(signal.SIGSTOP)
    status = ledger.call_method(PAY, request)[0]
    assert_no_bug(status == 0, f"Pay with one of three replicas: status {status}")
    for node in network.nodes[1:3]:
        node.send_signal(signal.SIGCONT)
    network.wait_for_replicas()
    call_method(ledger, PAY, request)
    assert network.count_payments() == 1


def test_upload_without_majority_names_the_replicas(stack, directory):
    network = start_network(stack, directory, replica_node_count=3)
    client = network.create_client("client", BALANCE)
    clip = write_random_file(directory / "clip")
    network.stop_nodes([0, 2])
    outcome = client.try_command("put", clip, "--retry-for", "5s")
    message = outcome.output.get("error", {}).get("message", "")
    assert_no_bug(
        outcome.exit_status != 75 or network.get_node_endpoint(2) not in message,
        f"put: {describe_outcome(outcome)}: {message}",
    )
    network.stop_nodes([1])
    network.start_nodes(range(3))
    assert client.run_command("put", clip)["paid_amount"] == BALANCE - client.get_balance()
