"""A write whose If-Match names the current ETag succeeds, also on another computer's endpoint.

In the control, each write waits until the endpoint's catalog is due for a refresh.
"""

import time

from botocore.exceptions import ClientError

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.s3_endpoint import run_s3_endpoint

WRITE_COUNT = 10


def test_true_condition_is_not_refused(stack, directory):
    network = start_network(stack, directory, 5)
    first = network.create_client("first", 10**9)
    second, _ = network.recover_client("second", network.copy_recovery_kit(first))
    clients = [
        stack.enter_context(run_s3_endpoint(home)).create_sdk_client() for home in (first, second)
    ]
    clients[0].create_bucket(Bucket="film")
    entity_tag = clients[0].put_object(Bucket="film", Key="lock", Body=b"0")["ETag"]
    time.sleep(2)

    def set_condition(params, **_):
        params["headers"]["If-Match"] = entity_tag

    for client in clients:
        client.meta.events.register("before-call.s3.PutObject", set_condition)
    codes = []
    for number in range(1, WRITE_COUNT + 1):
        time.sleep(2 if IS_CONTROL else 0)
        try:
            response = clients[number % 2].put_object(Bucket="film", Key="lock", Body=str(number))
            entity_tag = response["ETag"]
        except ClientError as error:
            codes.append(error.response["Error"]["Code"])
    assert_no_bug(codes, f"of {WRITE_COUNT} sequential writes with the current ETag: {codes}")
