"""A bucket's next change takes over the cost of a commit that ended before its payment's answer."""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.programs import wait_until
from harness.s3_endpoint import S3Endpoint


def test_bucket_cost_includes_unanswered_commit(stack, directory, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(7, "--positions", 16)
    network.wait_for_nodes()
    client = network.create_client("client", BALANCE)
    endpoint = S3Endpoint(client)
    stack.callback(lambda: endpoint.process.kill())
    sdk = endpoint.create_sdk_client()
    sdk.create_bucket(Bucket="film")
    payment_count = network.count_payments()

    network.proxy.hold_replies = lambda: not IS_CONTROL and network.count_payments() > payment_count
    executor = stack.enter_context(ThreadPoolExecutor(1))
    write = executor.submit(sdk.put_object, Bucket="film", Key="first", Body=os.urandom(8 << 20))
    wait_until(lambda: network.count_payments() > payment_count, 60, "the ledger has a payment")
    if IS_CONTROL:
        write.result()
    endpoint.process.kill()
    network.proxy.hold_replies = lambda: False
    endpoint.kill_and_restart()
    require_condition(IS_CONTROL or write.exception(), "the first PutObject is interrupted")
    endpoint.create_sdk_client().put_object(Bucket="film", Key="second", Body=os.urandom(1000))

    entries = client.run_command("ls")["entries"]
    cost, debit = sum(entry["cost"] for entry in entries), BALANCE - client.get_balance()
    assert_no_bug(
        cost != debit,
        f"the costs in ls are "
        f"{[(entry['name'], entry['state'], entry['cost']) for entry in entries]}, "
        f"and the debit is {debit}",
    )
