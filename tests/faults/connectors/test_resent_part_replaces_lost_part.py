"""A multipart upload completes once a part whose chunk the nodes have lost has been sent again.

In the control, the part is sent again with other bytes.
"""

import os

from botocore.exceptions import BotoCoreError, ClientError

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.programs import wait_until
from harness.s3_endpoint import run_s3_endpoint

OBJECT = {"Bucket": "film", "Key": "clip.mov"}
ATTEMPT_COUNT = 3


def try_complete_upload(s3, upload, entity_tag):
    """Returns "ok", or the error's message."""
    parts = {"Parts": [{"PartNumber": 1, "ETag": entity_tag}]}
    try:
        s3.complete_multipart_upload(**upload, MultipartUpload=parts)
    except (BotoCoreError, ClientError) as error:
        return str(error)
    return "ok"


def test_resent_part_replaces_lost_part(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    endpoint = stack.enter_context(run_s3_endpoint(client, "--retry-for", "3s"))
    s3 = endpoint.create_sdk_client()
    s3.create_bucket(Bucket="film")
    upload = OBJECT | {"UploadId": s3.create_multipart_upload(**OBJECT)["UploadId"]}
    content = os.urandom(6 * MIB)
    s3.upload_part(**upload, PartNumber=1, Body=content)
    wait_until(lambda: not list(client.home.rglob("*.part")), 60, "the part has left the spool")
    corrupt_all_copies(devnet.directory, list_full_chunks(client.home)[:1])
    endpoint.kill_and_restart()

    if IS_CONTROL:
        content = os.urandom(6 * MIB)
    results = []
    while len(results) < ATTEMPT_COUNT and "ok" not in results:
        entity_tag = s3.upload_part(**upload, PartNumber=1, Body=content)["ETag"]
        results.append(try_complete_upload(s3, upload, entity_tag))
    assert_no_bug("ok" not in results, f"{len(results)} completions, the last: {results[-1]}")
    assert s3.get_object(**OBJECT)["Body"].read() == content
