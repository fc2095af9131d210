"""A CopyObject of a key onto itself, by which tools change metadata, reverts no confirmed write.

In the control, the copy starts 2 s after the write's answer.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.s3_endpoint import run_s3_endpoint

OBJECT = {"Bucket": "film", "Key": "cut.mov"}
ROUND_COUNT = 3


def replace_metadata(s3, **conditions):
    with contextlib.suppress(ClientError):
        s3.copy_object(
            **OBJECT,
            **conditions,
            CopySource="film/cut.mov",
            MetadataDirective="REPLACE",
            Metadata={"mtime": "1"},
        )


def read_object(s3):
    return s3.get_object(**OBJECT)["Body"].read()


def test_metadata_change_reverts_no_write_of_other_computer(stack, directory):
    network = start_network(stack, directory, 5)
    first_home = network.create_client("first", 10**9)
    second_home, _ = network.recover_client("second", network.copy_recovery_kit(first_home))
    first = stack.enter_context(run_s3_endpoint(first_home)).create_sdk_client()
    second = stack.enter_context(run_s3_endpoint(second_home)).create_sdk_client()
    first.create_bucket(Bucket="film")
    first.put_object(**OBJECT, Body=b"version 0")

    reverted = []
    for number in range(1, ROUND_COUNT + 1):
        time.sleep(2)
        second.head_object(**OBJECT)
        expected = f"version {number}".encode()
        first.put_object(**OBJECT, Body=expected)
        time.sleep(2 if IS_CONTROL else 0)
        replace_metadata(second)
        time.sleep(2)
        if (content := read_object(first)) != expected:
            reverted.append((expected, content))
    assert_no_bug(reverted, f"(confirmed before the copy began, read after it): {reverted}")


def test_conditional_metadata_change_reverts_no_concurrent_write(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    s3 = stack.enter_context(run_s3_endpoint(client, "--bwlimit", "1M")).create_sdk_client()
    s3.create_bucket(Bucket="film")
    entity_tag = s3.put_object(**OBJECT, Body=b"version 0")["ETag"]

    expected = os.urandom(6 * MIB)
    write = stack.enter_context(ThreadPoolExecutor()).submit(s3.put_object, **OBJECT, Body=expected)
    if IS_CONTROL:
        write.result()
    time.sleep(2)
    replace_metadata(s3, CopySourceIfMatch=entity_tag)
    write.result()
    content = read_object(s3)
    assert_no_bug(content != expected, f"after a confirmed write of 6 MiB: {content[:9]!r}")
