"""Objects that are sent again reuse the chunks that their interrupted commit has paid for.

In the control, each object has exactly 1 MiB, so none is part of a pack.
"""

import os
from concurrent.futures import ThreadPoolExecutor, wait

from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.programs import wait_until
from harness.s3_endpoint import S3Endpoint

OBJECT_COUNT = 64
OBJECT_SIZE = MIB if IS_CONTROL else 900_000
PREPAID_COUNT = 48


def generate_objects(prefix):
    return [(f"{prefix}{index:03}.dng", os.urandom(OBJECT_SIZE)) for index in range(OBJECT_COUNT)]


def test_interrupted_commit_is_not_paid_again(stack, directory, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(5, "--positions", 16)
    endpoint = S3Endpoint(network.create_client("client", BALANCE))
    stack.callback(lambda: endpoint.process.kill())
    endpoint.create_sdk_client().create_bucket(Bucket="film")
    pool = stack.enter_context(ThreadPoolExecutor(OBJECT_COUNT))

    def start_writes(objects):
        put_object = endpoint.create_sdk_client().put_object
        return [pool.submit(put_object, Bucket="film", Key=key, Body=body) for key, body in objects]

    def count_upload_payments(objects):
        """Uses two groups, because the requests of two runs never arrive in the same ones."""
        initial_count = network.count_payments()
        for group in (objects[0::2], objects[1::2]):
            for write in start_writes(group):
                write.result()
        return network.count_payments() - initial_count

    baseline_count = count_upload_payments(generate_objects("baseline"))
    objects, limit = generate_objects("frame"), network.count_payments() + PREPAID_COUNT
    network.proxy.hold_replies = lambda: network.count_payments() >= limit
    writes = start_writes(objects)
    wait_until(network.proxy.hold_replies, 120, f"{PREPAID_COUNT} chunks are paid")
    endpoint.process.kill()
    network.proxy.hold_replies = lambda: False
    wait(writes)
    endpoint.kill_and_restart()
    require_condition(any(write.exception() for write in writes), "a commit is interrupted")

    repeat_count = count_upload_payments(objects)
    assert_no_bug(
        repeat_count > baseline_count - PREPAID_COUNT // 2,
        f"new objects pay for {baseline_count} chunks, and those with at least {PREPAID_COUNT} "
        f"paid chunks for {repeat_count}",
    )
    client = endpoint.client
    client.run_command("get", "film", directory / "copy")
    assert all((directory / "copy" / key).read_bytes() == body for key, body in objects)
    costs = [entry["cost"] for entry in client.run_command("ls")["entries"]]
    assert_no_bug(costs != [BALANCE - client.get_balance()], f"the costs in `ls`: {costs}")
    assert list(client.home.rglob("*.batch")) == []
