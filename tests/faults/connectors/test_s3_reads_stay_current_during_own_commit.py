"""While an S3 endpoint saves an object over a slow uplink, it reads other programs' changes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.s3_endpoint import S3Endpoint

OBJECT_SIZE = 8 << 20
# The guide promises "about a second".
PROPAGATION_S = 10


def read_object(sdk, bucket, key):
    """Returns the content, or the code of the error."""
    try:
        return sdk.get_object(Bucket=bucket, Key=key)["Body"].read()
    except ClientError as error:
        return error.response["Error"]["Code"]


def test_s3_reads_stay_current_during_own_commit(stack, directory, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    for name in ("first", "second"):
        write_random_file(directory / name / "cut.edl", 5000)
    client.run_command("put", directory / "first", "--name", "edit")
    endpoint = S3Endpoint(client, "--bwlimit", "250K:off")
    stack.callback(endpoint.process.kill)
    sdk = endpoint.create_sdk_client()
    sdk.create_bucket(Bucket="backup")
    old_content = read_object(sdk, "edit", "cut.edl")
    require_condition(
        old_content == (directory / "first/cut.edl").read_bytes(), "the first read works"
    )

    executor = stack.enter_context(ThreadPoolExecutor(1))
    body = os.urandom(1000 if IS_CONTROL else OBJECT_SIZE)
    write = executor.submit(sdk.put_object, Bucket="backup", Key="object", Body=body)
    time.sleep(3)
    client.run_command("rename", "edit", "old-edit")
    client.run_command("put", directory / "second", "--name", "edit")
    time.sleep(PROPAGATION_S)
    results = {bucket: read_object(sdk, bucket, "cut.edl") for bucket in ("edit", "old-edit")}
    is_writing = not write.done()
    write.result()

    is_old, renamed = results["edit"] == old_content, results["old-edit"]
    assert_no_bug(
        is_old or renamed == "NoSuchBucket",
        f"{PROPAGATION_S} s after the changes, edit/cut.edl has the "
        f"{'OLD' if is_old else 'new'} bytes, and "
        f"old-edit/cut.edl gives "
        f"{renamed if isinstance(renamed, str) else 'its bytes'}; "
        f"a PutObject was running: {is_writing}",
    )
