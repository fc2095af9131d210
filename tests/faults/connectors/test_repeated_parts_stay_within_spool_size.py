"""The spool stays within --spool-size if a tool sends a part again, as after a timeout.

In the control, each part is sent once.
"""

import contextlib
import os

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.programs import wait_until
from harness.s3_requests import BUCKET, create_sdk_client, start_endpoint

SPOOL_SIZE = 20 * MIB


def measure_parts(spool):
    total_size = 0
    for path in spool.rglob("*.part"):
        try:
            total_size += path.stat().st_size
        except FileNotFoundError:
            continue
    return total_size


def test_repeated_parts_stay_within_spool_size(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    spool = directory / "spool"
    options = ("--spool-dir", spool, "--spool-size", SPOOL_SIZE)
    s3 = create_sdk_client(start_endpoint(stack, client, *options))
    s3.create_bucket(Bucket=BUCKET)
    upload = {"Bucket": BUCKET, "Key": "clip"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]

    for number in range(1, 13):
        part = os.urandom(5 * MIB)
        for _ in range(1 if IS_CONTROL else 2):
            s3.upload_part(PartNumber=number, Body=part, **upload)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: measure_parts(spool) <= SPOOL_SIZE, 20, "the spool has drained")
    size = measure_parts(spool)
    assert_no_bug(size > SPOOL_SIZE, f"the spool of {SPOOL_SIZE // MIB} MiB has {size // MIB} MiB")
