"""CopyObject succeeds only if the nodes have the object.

In the control, the nodes lose no chunk.
"""

import os

from botocore.exceptions import ClientError, ConnectionClosedError

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.s3_endpoint import run_s3_endpoint


def test_copy_of_lost_object_fails(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    s3 = stack.enter_context(run_s3_endpoint(client, "--retry-for", "5s")).create_sdk_client()
    for bucket in ("film", "archive"):
        s3.create_bucket(Bucket=bucket)
    s3.put_object(Bucket="film", Key="clip.mov", Body=os.urandom(4 * MIB))
    if not IS_CONTROL:
        corrupt_all_copies(devnet.directory, list_full_chunks(client.home)[:2])

    try:
        s3.copy_object(Bucket="archive", Key="clip.mov", CopySource="film/clip.mov")
    # A failure after 10 s follows the status, and leaves the response incomplete.
    except (ClientError, ConnectionClosedError):
        assert not IS_CONTROL
        assert_no_bug(s3.list_objects_v2(Bucket="archive")["KeyCount"], "no object is left")
        return
    get = client.try_command("get", "archive/clip.mov", directory / "output", "--retry-for", 0)
    assert_no_bug(get.exit_status != 0, f"CopyObject succeeded; get: {describe_outcome(get)}")
