"""An object that is sent again pays for no other object of a commit that was refused.

The first run of the endpoint reaches --max-total inside a commit of many small objects. The second
run gets only one of them. In the control, that object has other bytes.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.s3_requests import BUCKET, create_sdk_client, start_endpoint, try_request

OBJECT_COUNT = 64
OBJECT_SIZE = 900_000
CHUNK_PRICE = 100
MAX_OBJECT_COST = 10 * CHUNK_PRICE  # A new object pays for 4 chunks.


@pytest.mark.parametrize("options", [(), ("--max-total", MAX_OBJECT_COST)], ids=["cost", "refusal"])
def test_repeated_object_pays_for_no_refused_commit(stack, directory, options):
    client = start_network(stack, directory, 5).create_client("client", BALANCE)
    endpoint = start_endpoint(
        stack, client, "--max-total", 20 * CHUNK_PRICE, "--bwlimit", "1M:100M"
    )
    s3 = create_sdk_client(endpoint)
    s3.create_bucket(Bucket=BUCKET)
    objects = {f"frame{index:03}.dng": os.urandom(OBJECT_SIZE) for index in range(OBJECT_COUNT)}
    with ThreadPoolExecutor(OBJECT_COUNT) as pool:
        results = pool.map(
            lambda key: try_request(s3.put_object, Key=key, Body=objects[key]), objects
        )
    refused_keys = [key for key, result in zip(objects, results, strict=True) if result != "ok"]
    require_condition(len(refused_keys) > OBJECT_COUNT // 2, "most objects are refused")
    endpoint.process.terminate()
    endpoint.process.wait()

    s3 = create_sdk_client(start_endpoint(stack, client, *options))
    key = refused_keys[len(refused_keys) * 3 // 4]
    balance = client.get_balance()
    body = os.urandom(OBJECT_SIZE) if IS_CONTROL else objects[key]
    result = try_request(s3.put_object, Key=key, Body=body)
    cost = balance - client.get_balance()
    assert_no_bug(
        result != "ok" or cost > MAX_OBJECT_COST,
        f"one object of {OBJECT_SIZE} bytes costs {cost}, and its result is: {result}",
    )
