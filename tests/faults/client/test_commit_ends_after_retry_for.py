"""A change of a project fails after --retry-for if the nodes cannot store its chunks.

In the control, the nodes have free space.
"""

import os
from concurrent.futures import wait

import pytest

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.s3_requests import (
    BUCKET,
    create_sdk_client,
    start_endpoint,
    start_thread,
    try_request,
)

RETRY_OPTION = ("--retry-for", "10s")
TIMEOUT_S = 70


@pytest.mark.parametrize("operation", ["put_object", "rm"])
def test_commit_ends_after_retry_for(stack, directory, operation):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    s3 = create_sdk_client(start_endpoint(stack, client, *RETRY_OPTION))
    s3.create_bucket(Bucket=BUCKET)
    s3.put_object(Bucket=BUCKET, Key="first", Body=os.urandom(100))
    if not IS_CONTROL:
        network.set_min_free_space("1000T")

    if operation == "put_object":
        result = start_thread(try_request, s3.put_object, Key="second", Body=os.urandom(100))
    else:
        process = network.start_command(client, "rm", f"{BUCKET}/first", *RETRY_OPTION)
        result = start_thread(lambda: describe_outcome(network.wait_for_outcome(process)))
    wait([result], TIMEOUT_S)
    assert_no_bug(
        not result.done(),
        f"{operation} with --retry-for 10s: "
        + (f"{result.result()}" if result.done() else f"no result after {TIMEOUT_S} s"),
    )
