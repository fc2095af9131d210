"""Multipart uploads whose parts run from 1 without gaps finish, although they exceed the spool.

In the control, one upload runs at a time.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.s3_requests import BUCKET, create_sdk_client, start_endpoint, try_request

PART_COUNT = 6
# One after the other, the uploads take about a tenth of it.
TIMEOUT_S = 80


def upload_object(s3, key, part):
    """Returns "ok", or the first failure."""
    upload_id = s3.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]
    upload = {"Key": key, "UploadId": upload_id}
    for number in range(1, PART_COUNT + 1):
        result = try_request(s3.upload_part, PartNumber=number, Body=part, **upload)
        if result != "ok":
            return f"part {number}: {result}"
    listing = s3.list_parts(Bucket=BUCKET, **upload)["Parts"]
    parts = [{"PartNumber": item["PartNumber"], "ETag": item["ETag"]} for item in listing]
    return try_request(s3.complete_multipart_upload, MultipartUpload={"Parts": parts}, **upload)


@pytest.mark.parametrize(
    ("upload_count", "part_size"),
    [(24, 5 * MIB), (8, 6_000_000)],
    ids=["more_uploads_than_streams", "unaligned_parts"],
)
def test_concurrent_multipart_uploads_exceed_spool(stack, directory, upload_count, part_size):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    s3 = create_sdk_client(start_endpoint(stack, client, "--spool-size", "24M"))
    s3.create_bucket(Bucket=BUCKET)
    part = os.urandom(part_size)

    start_time = time.monotonic()
    pool = ThreadPoolExecutor(1 if IS_CONTROL else upload_count)
    stack.callback(pool.shutdown, wait=False, cancel_futures=True)
    uploads = [
        pool.submit(upload_object, s3, f"clip{index}", part) for index in range(upload_count)
    ]
    finished, unfinished = wait(uploads, TIMEOUT_S)
    failures = [upload.result() for upload in finished if upload.result() != "ok"]
    assert_no_bug(
        failures or unfinished,
        f"after {time.monotonic() - start_time:.0f} s, {len(unfinished)} of {upload_count} uploads "
        f"are unfinished, and {len(failures)} have failed: {failures[:1]}",
    )
