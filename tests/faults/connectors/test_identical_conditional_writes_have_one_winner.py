"""Of two PutObject requests with `If-None-Match: *` on two computers, only one succeeds.

The first endpoint is suspended during its commit, for longer than the catalog's lease.
In the control, the two bodies differ.
"""

import os
import signal
import time

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.s3_requests import (
    BUCKET,
    create_sdk_client,
    start_endpoint,
    start_thread,
    try_request,
)

BODY_SIZE = 100_000


def create_conditional_client(endpoint):
    def add_condition(request, **_):
        request.headers["If-None-Match"] = "*"

    s3 = create_sdk_client(endpoint)
    s3.meta.events.register("before-sign.s3.PutObject", add_condition)
    return s3


def test_identical_conditional_writes_have_one_winner(stack, directory):
    network = start_network(stack, directory, 5)
    first_client = network.create_client("first", 10**9)
    second_client, _ = network.recover_client("second", network.copy_recovery_kit(first_client))
    first_endpoint = start_endpoint(stack, first_client, "--bwlimit", "100K:100M")
    first = create_conditional_client(first_endpoint)
    second = create_conditional_client(start_endpoint(stack, second_client))
    first.create_bucket(Bucket=BUCKET)
    time.sleep(2)
    for s3 in (first, second):
        s3.head_bucket(Bucket=BUCKET)
    body = os.urandom(BODY_SIZE)

    # Both objects get the same modification time, which has a resolution of one second.
    time.sleep(1.05 - time.time() % 1)
    first_write = start_thread(try_request, first.put_object, Key="claim", Body=body)
    time.sleep(0.5)
    require_condition(not first_write.done(), "the first commit is still running")
    first_endpoint.process.send_signal(signal.SIGSTOP)
    second_body = os.urandom(BODY_SIZE) if IS_CONTROL else body
    second_result = try_request(second.put_object, Key="claim", Body=second_body)
    first_endpoint.process.send_signal(signal.SIGCONT)
    results = [first_write.result(120)[0], second_result]
    require_condition("ok" in results, f"one write succeeds: {results}")
    assert_no_bug(results == ["ok", "ok"], f"the results are {results}")
