"""A streamed PutObject that no node can store fails after --retry-for, whatever else succeeds.

In the control, no other request arrives meanwhile.
"""

import os
import time
from concurrent.futures import wait

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.s3_requests import (
    BUCKET,
    create_sdk_client,
    start_endpoint,
    start_thread,
    try_request,
)

TIMEOUT_S = 70


def test_s3_write_ends_despite_other_requests(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    s3 = create_sdk_client(start_endpoint(stack, client, "--retry-for", "10s"))
    s3.create_bucket(Bucket=BUCKET)
    network.set_min_free_space("1000T")

    result = start_thread(try_request, s3.put_object, Key="clip", Body=os.urandom(12 * MIB))
    deadline = time.monotonic() + TIMEOUT_S
    while not wait([result], 2).done and time.monotonic() < deadline:
        if not IS_CONTROL:
            try_request(s3.head_bucket)
    assert_no_bug(
        not result.done(),
        "PutObject with --retry-for 10s: "
        + (f"{result.result()}" if result.done() else f"no response after {TIMEOUT_S} s"),
    )
