"""Sending objects again with the same keys and bytes pays only for the overhead of the commits.

In the control, each object has exactly 1 MiB, so none is part of a pack.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.s3_endpoint import count_paid_chunks
from harness.s3_requests import BUCKET, create_sdk_client, start_endpoint

OBJECT_COUNT = 64
OBJECT_SIZE = MIB if IS_CONTROL else 900_000


def test_repeated_small_objects_are_not_paid_again(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    s3 = create_sdk_client(start_endpoint(stack, client))
    s3.create_bucket(Bucket=BUCKET)
    objects = [(f"frame{index:03}.dng", os.urandom(OBJECT_SIZE)) for index in range(OBJECT_COUNT)]
    pool = stack.enter_context(ThreadPoolExecutor(OBJECT_COUNT))

    def put_objects(items):
        list(pool.map(lambda item: s3.put_object(Bucket=BUCKET, Key=item[0], Body=item[1]), items))

    initial_count = count_paid_chunks(client)
    put_objects(objects)
    first_count = count_paid_chunks(client) - initial_count
    # The requests of a second run never arrive in the same groups.
    put_objects(objects[0::2])
    put_objects(objects[1::2])
    repeat_count = count_paid_chunks(client) - initial_count - first_count
    content_chunk_count = OBJECT_COUNT * OBJECT_SIZE // MIB
    assert_no_bug(
        repeat_count > content_chunk_count * 2 // 3,
        f"the content fills {content_chunk_count} chunks; the first upload has paid for "
        f"{first_count}, and its repetition for {repeat_count}",
    )
