"""`aws s3 sync` uploads a file that was edited in place during its earlier upload.

The tool skips a file of the object's size unless it is newer than LastModified. S3 dates a
multipart object by the start of its upload. In the control, the edit follows the first sync.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.s3_endpoint import run_s3_endpoint

PART_COUNT = 3
PART_SIZE = 8 * MIB


def count_parts(sdk):
    uploads = sdk.list_multipart_uploads(Bucket="film").get("Uploads", [])
    if not uploads:
        return 0
    listing = sdk.list_parts(Bucket="film", Key="clip.mov", UploadId=uploads[0]["UploadId"])
    return len(listing.get("Parts", []))


def test_sync_uploads_file_edited_during_multipart_upload(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    endpoint = stack.enter_context(run_s3_endpoint(client, "--bwlimit", "2M"))
    sdk = endpoint.create_sdk_client()
    sdk.create_bucket(Bucket="film")
    clip = write_random_file(directory / "source/clip.mov", PART_COUNT * PART_SIZE)
    command = ("aws", "s3", "sync", clip.parent, "s3://film")
    first_sync = stack.enter_context(ThreadPoolExecutor()).submit(endpoint.run_tool, *command)
    wait_until(lambda: count_parts(sdk) == PART_COUNT, 60, "all parts are in the spool")
    if IS_CONTROL:
        first_sync.result()
    time.sleep(2)
    with clip.open("r+b") as file:
        file.write(b"corrected timecode")
    require_condition(IS_CONTROL or not first_sync.done(), "the first sync is still running")
    first_sync.result()
    output = endpoint.run_tool(*command)
    stored = sdk.get_object(Bucket="film", Key="clip.mov", Range="bytes=0-17")
    is_current = stored["Body"].read() == b"corrected timecode"
    assert_no_bug(
        not is_current,
        f"the second sync exited with 0 and printed {len(output)} characters; the object is "
        f"{'current' if is_current else 'stale'}, and its LastModified minus the file's mtime is "
        f"{stored['LastModified'].timestamp() - clip.stat().st_mtime:.0f} s",
    )
