"""`aws s3 cp` must complete an upload during which the account's secret is rotated.

It makes three attempts, and the test rotates up to MAX_ROTATION_COUNT times.
In the control, the secret is rotated before the upload.
"""

import time

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.s3_endpoint import count_paid_chunks
from harness.s3_requests import BUCKET, create_sdk_client, start_endpoint, start_thread, try_request

CLIP_SIZE = 200 * MIB
MAX_ROTATION_COUNT = 8


def try_upload(endpoint, clip):
    try:
        endpoint.run_tool("aws", "s3", "cp", "--no-progress", clip, f"s3://{BUCKET}/clip.mov")
    except RuntimeError as error:
        return str(error)
    return "ok"


def test_s3_upload_survives_key_rotation(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "net", 3, group_size=3, standby_count=0))
    client = devnet.client
    endpoint = start_endpoint(stack, client, "--bwlimit", "10M:100M")
    create_sdk_client(endpoint).create_bucket(Bucket=BUCKET)
    clip = write_random_file(directory / "clip.mov", CLIP_SIZE)
    if IS_CONTROL:
        client.run_command("key", "rotate")
        time.sleep(3)

    upload = start_thread(try_upload, endpoint, clip)
    wait_until(lambda: count_paid_chunks(client) > 30, 60, "the upload pays")
    rotation_count = 0
    while not IS_CONTROL and not upload.done() and rotation_count < MAX_ROTATION_COUNT:
        client.run_command("key", "rotate")
        rotation_count += 1
        time.sleep(2.3)
    result, _ = upload.result(120)
    assert_no_bug(result != "ok", f"after {rotation_count} rotations, the result is: {result}")


def test_rotations_fail_no_request(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "net", 3, group_size=3, standby_count=0))
    s3 = create_sdk_client(start_endpoint(stack, devnet.client))
    s3.create_bucket(Bucket=BUCKET)
    rotations = start_thread(lambda: [devnet.client.run_command("key", "rotate") for _ in range(4)])
    results = []
    while not rotations.done() or len(results) < 2:
        key = f"clip{len(results)}"
        results.append(try_request(s3.put_object, Key=key, Body=key))
    rotations.result()
    assert_no_bug(set(results) != {"ok"}, f"{len(results)} requests: {set(results)}")
    devnet.client.run_command("get", BUCKET, directory / "copy")
    assert len(list((directory / "copy").iterdir())) == len(results)


def test_rotation_gives_no_permanent_error(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "net", 3, group_size=3, standby_count=0))
    s3 = create_sdk_client(start_endpoint(stack, devnet.client))
    results = []

    def create_bucket():
        results.append(try_request(s3.create_bucket))
        return results[-1] == "ok"

    for _ in range(3):
        wait_until(create_bucket, 60, "the endpoint uses the current secret")
        devnet.client.run_command("key", "rotate")
    wait_until(create_bucket, 60, "the endpoint uses the last secret")
    assert [result for result in results if result.startswith("AccessDenied")] == []
