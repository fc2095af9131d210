"""A key that returns to its earlier object has changed for a client that holds the later one.

In the control, the key gets a third object instead.
"""

import time

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until
from harness.s3_requests import BUCKET, create_sdk_client, read_object, start_endpoint, try_request


def test_rolled_back_object_fails_date_conditions(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "net", 3, group_size=3, standby_count=0))
    client = devnet.client
    first = write_random_file(directory / "first/cut.mov", 5000)
    client.run_command("put", first, "--into", BUCKET)
    time.sleep(2)
    second = write_random_file(directory / "second/cut.mov", 5000)
    time.sleep(2)
    client.run_command("mv", f"{BUCKET}/cut.mov", f"{BUCKET}/old.mov")
    client.run_command("put", second, "--into", BUCKET)
    s3 = create_sdk_client(start_endpoint(stack, client))
    cached = s3.get_object(Bucket=BUCKET, Key="cut.mov")
    require_condition(cached["Body"].read() == second.read_bytes(), "the key has the second cut")

    client.run_command("rm", f"{BUCKET}/cut.mov")
    if IS_CONTROL:
        current = write_random_file(directory / "third/cut.mov", 5000)
        client.run_command("put", current, "--into", BUCKET)
    else:
        current = first
        client.run_command("mv", f"{BUCKET}/old.mov", f"{BUCKET}/cut.mov")
    time.sleep(3)
    wait_until(lambda: read_object(s3, "cut.mov") == current.read_bytes(), 30, "the key changes")

    date = cached["LastModified"]
    revalidation = try_request(s3.get_object, Key="cut.mov", IfModifiedSince=date)
    resumption = try_request(
        s3.get_object, Key="cut.mov", IfUnmodifiedSince=date, Range="bytes=2500-"
    )
    assert_no_bug(
        revalidation != "ok" or resumption == "ok",
        f"If-Modified-Since gives '{revalidation}', and If-Unmodified-Since '{resumption}'",
    )
