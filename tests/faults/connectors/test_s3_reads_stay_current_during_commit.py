"""The S3 endpoint shows the changes of other programs while it saves a small object slowly.

In the control, the endpoint saves nothing.
"""

import os
import time

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_clips
from harness.s3_requests import (
    BUCKET,
    create_sdk_client,
    start_endpoint,
    start_thread,
    try_request,
)

# The guide promises about one second.
MAX_DELAY_S = 15


def test_s3_reads_stay_current_during_commit(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    first_card = write_clips(directory / "first/cut", "final.mov")
    second_card = write_clips(directory / "second/cut-2", "final.mov")
    client.run_command("put", first_card)
    s3 = create_sdk_client(start_endpoint(stack, client, "--bwlimit", "100K:100M"))
    s3.create_bucket(Bucket=BUCKET)

    if not IS_CONTROL:
        write = start_thread(try_request, s3.put_object, Key="still", Body=os.urandom(8 * MIB))
        time.sleep(3)
    client.run_command("put", second_card)
    client.run_command("rename", "cut", "cut-1")
    client.run_command("rename", "cut-2", "cut")
    time.sleep(MAX_DELAY_S)
    content = s3.get_object(Bucket="cut", Key="final.mov")["Body"].read()
    names = sorted(bucket["Name"] for bucket in s3.list_buckets()["Buckets"])
    require_condition(IS_CONTROL or not write.done(), "the object is still being saved")
    is_current = content == (second_card / "final.mov").read_bytes()
    assert_no_bug(
        not is_current or names != ["cut", "cut-1", BUCKET],
        f"{MAX_DELAY_S} s after the changes, cut/final.mov has "
        f"{'current' if is_current else 'stale'} bytes, and the buckets are {names}",
    )
