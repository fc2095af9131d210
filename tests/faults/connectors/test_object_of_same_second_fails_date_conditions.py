"""No date validates an object if its key has had another one with the same Last-Modified.

In the control, the second object is a second younger.
"""

import os
import time
from urllib.request import Request, urlopen

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until
from harness.s3_requests import BUCKET, create_sdk_client, read_object, start_endpoint, try_request

# Exceeds the number of versions that the endpoint compares.
OTHER_EDIT_COUNT = 260


def start_client(stack, directory):
    return stack.enter_context(
        run_devnet(directory / "net", 3, group_size=3, standby_count=0)
    ).client


def test_object_of_same_second_fails_date_conditions(stack, directory):
    client = start_client(stack, directory)
    first, second = (write_random_file(directory / name / "cut.mov", 5000) for name in "ab")
    time_s = int(time.time()) - 100
    os.utime(first, (time_s, time_s))
    os.utime(second, (time_s, time_s + IS_CONTROL))
    client.run_command("put", first, "--into", BUCKET)
    s3 = create_sdk_client(start_endpoint(stack, client))
    cached = s3.head_object(Bucket=BUCKET, Key="cut.mov")
    date = cached["LastModified"]
    resumption = {"Key": "cut.mov", "IfUnmodifiedSince": date, "Range": "bytes=2500-"}
    require_condition(try_request(s3.get_object, **resumption) == "ok", "the own date passes")

    client.run_command("rm", f"{BUCKET}/cut.mov")
    client.run_command("put", second, "--into", BUCKET)
    time.sleep(2)
    wait_until(lambda: read_object(s3, "cut.mov") == second.read_bytes(), 30, "the key changes")

    source = {"CopySource": f"{BUCKET}/cut.mov", "CopySourceIfUnmodifiedSince": date}
    results = [
        try_request(s3.get_object, **resumption),
        try_request(s3.copy_object, Key="copy.mov", **source),
    ]
    url = s3.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "cut.mov"})
    date_text = cached["ResponseMetadata"]["HTTPHeaders"]["last-modified"]
    with urlopen(Request(url, headers={"If-Range": date_text, "Range": "bytes=2500-"})) as response:
        status = response.status
    assert_no_bug(
        "ok" in results or status != 200,
        f"If-Unmodified-Since gives {results}, and If-Range the status {status}",
    )


@pytest.mark.slow
def test_edits_of_other_keys_fail_no_date_condition(stack, directory):
    s3 = create_sdk_client(start_endpoint(stack, start_client(stack, directory)))
    s3.create_bucket(Bucket=BUCKET)
    s3.put_object(Bucket=BUCKET, Key="cut.mov", Body=b"cut")
    date = s3.head_object(Bucket=BUCKET, Key="cut.mov")["LastModified"]
    for index in range(OTHER_EDIT_COUNT):
        s3.put_object(Bucket=BUCKET, Key="notes.txt", Body=b"%d" % index)
    assert try_request(s3.get_object, Key="cut.mov", IfUnmodifiedSince=date) == "ok"
    assert try_request(s3.get_object, Key="cut.mov", IfModifiedSince=date).startswith("304")
