"""S3's date conditions tell when a key has last changed, also in a project that was renamed.

In the control of the first test, the project has the bucket's name from the start. In that of the
second, the name passes to the older project for the first time.
"""

import time
from datetime import UTC, datetime

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until
from harness.s3_requests import BUCKET, create_sdk_client, read_object, start_endpoint, try_request

KEY = "cut.mov"


def test_renamed_bucket_passes_later_dates(stack, directory):
    client = start_devnet(stack, directory).client
    cut = write_random_file(directory / KEY, 5000)
    client.run_command("put", cut, "--into", BUCKET if IS_CONTROL else "Draft")
    if not IS_CONTROL:
        client.run_command("rename", "Draft", BUCKET)
    s3 = create_sdk_client(start_endpoint(stack, client))
    time.sleep(3)
    date = datetime.now(UTC)
    time.sleep(2)

    results = [
        try_request(s3.get_object, Key=KEY, IfUnmodifiedSince=date),
        try_request(s3.get_object, Key=KEY, IfModifiedSince=date),
        try_request(
            s3.copy_object,
            Key="copy.mov",
            CopySource=f"{BUCKET}/{KEY}",
            CopySourceIfUnmodifiedSince=date,
        ),
    ]
    assert_no_bug(
        results != ["ok", "304: Not Modified", "ok"],
        f"with a date 3 s after the last change: {results}",
    )


def test_bucket_that_regains_its_name_fails_date_conditions(stack, directory):
    client = start_devnet(stack, directory).client
    first_cut = write_random_file(directory / "first" / KEY, 5000)
    client.run_command("put", first_cut, "--into", "first" if IS_CONTROL else BUCKET)
    time.sleep(2)
    if not IS_CONTROL:
        client.run_command("rename", BUCKET, "first")
    client.run_command("put", write_random_file(directory / KEY, 5000), "--into", BUCKET)
    s3 = create_sdk_client(start_endpoint(stack, client))
    time.sleep(2)
    date = datetime.now(UTC)
    require_condition(read_object(s3, KEY) != first_cut.read_bytes(), "the key has the second cut")
    time.sleep(2)

    client.run_command("rename", BUCKET, "rejected")
    client.run_command("rename", "first", BUCKET)
    time.sleep(3)
    wait_until(lambda: read_object(s3, KEY) == first_cut.read_bytes(), 30, "the key changes")

    revalidation = try_request(s3.get_object, Key=KEY, IfModifiedSince=date)
    resumption = try_request(s3.get_object, Key=KEY, IfUnmodifiedSince=date, Range="bytes=2500-")
    assert_no_bug(
        revalidation != "ok" or resumption == "ok",
        f"If-Modified-Since gives '{revalidation}', and If-Unmodified-Since '{resumption}'",
    )
