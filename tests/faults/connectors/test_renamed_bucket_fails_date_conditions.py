"""A key whose bucket is exchanged for an older project has changed for a client that holds it.

In the control, the other project is younger than the client's copy.
"""

import time

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.programs import wait_until
from harness.s3_requests import BUCKET, create_sdk_client, read_object, start_endpoint, try_request


def test_renamed_bucket_fails_date_conditions(stack, directory):
    client = start_devnet(stack, directory).client
    cuts = {}
    for project in (BUCKET, "other") if IS_CONTROL else ("other", BUCKET):
        cuts[project] = write_random_file(directory / project / "cut.mov", 5000)
        client.run_command("put", cuts[project], "--into", project)
        time.sleep(2)
    s3 = create_sdk_client(start_endpoint(stack, client))
    cached = s3.get_object(Bucket=BUCKET, Key="cut.mov")
    require_condition(cached["Body"].read() == cuts[BUCKET].read_bytes(), "the key has its cut")

    client.run_command("rename", BUCKET, "rejected")
    client.run_command("rename", "other", BUCKET)
    time.sleep(3)
    current = cuts["other"].read_bytes()
    wait_until(lambda: read_object(s3, "cut.mov") == current, 30, "the key changes")

    date = cached["LastModified"]
    revalidation = try_request(s3.get_object, Key="cut.mov", IfModifiedSince=date)
    resumption = try_request(
        s3.get_object, Key="cut.mov", IfUnmodifiedSince=date, Range="bytes=2500-"
    )
    assert_no_bug(
        revalidation != "ok" or resumption == "ok",
        f"If-Modified-Since gives '{revalidation}', and If-Unmodified-Since '{resumption}'",
    )
