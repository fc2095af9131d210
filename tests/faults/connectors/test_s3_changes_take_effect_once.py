"""Repeated and concurrent S3 changes neither lose a confirmed write nor pay twice."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate

import pytest

from harness.devnet import run_devnet
from harness.fault_network import BALANCE, FaultNetwork
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.programs import wait_until
from harness.s3_endpoint import count_paid_chunks
from harness.s3_requests import (
    BUCKET,
    create_sdk_client,
    list_keys,
    read_object,
    start_endpoint,
    start_thread,
    try_request,
)


@pytest.fixture
def devnet(stack, directory):
    return stack.enter_context(run_devnet(directory / "network", 3, group_size=3, standby_count=0))


def open_bucket(stack, client, *options):
    s3 = create_sdk_client(start_endpoint(stack, client, *options))
    s3.create_bucket(Bucket=BUCKET)
    return s3


def complete_without_answer(stack, directory):
    """Returns the client of the restarted endpoint, and the arguments of the completion."""
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(5, "--positions", 16)
    endpoint = start_endpoint(stack, network.create_client("client", BALANCE))
    s3 = create_sdk_client(endpoint)
    s3.create_bucket(Bucket=BUCKET)
    upload = {"Key": "clip"}
    upload["UploadId"] = s3.create_multipart_upload(Bucket=BUCKET, **upload)["UploadId"]
    tag = s3.upload_part(Bucket=BUCKET, PartNumber=1, Body=b"clip", **upload)["ETag"]
    upload["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": tag}]}

    def count_records():
        return network.query_database("SELECT count(*) FROM catalog_records")[0][0]

    record_count = count_records()
    network.proxy.hold_replies = lambda: count_records() > record_count
    start_thread(try_request, s3.complete_multipart_upload, **upload)
    wait_until(lambda: count_records() > record_count, 60, "the ledger has the commit")
    endpoint.process.kill()
    network.proxy.hold_replies = lambda: False
    endpoint.kill_and_restart()
    assert list_keys(s3) == ["clip"]
    return s3, upload


def test_abort_does_not_succeed_after_unanswered_completion(stack, directory):
    s3, upload = complete_without_answer(stack, directory)
    result = try_request(s3.abort_multipart_upload, Key="clip", UploadId=upload["UploadId"])
    assert result.startswith("NoSuchUpload")


def test_repeated_completion_returns_no_deleted_object(stack, directory):
    s3, upload = complete_without_answer(stack, directory)
    s3.delete_object(Bucket=BUCKET, Key="clip")

    assert try_request(s3.complete_multipart_upload, **upload) == "ok"
    assert list_keys(s3) == []


def test_each_concurrent_write_of_key_is_saved(stack, devnet):
    s3 = open_bucket(stack, devnet.client)
    bodies = [os.urandom(8) for _ in range(3)]
    with ThreadPoolExecutor(len(bodies)) as pool:
        list(pool.map(lambda body: s3.put_object(Bucket=BUCKET, Key="clip", Body=body), bodies))

    for _ in bodies[1:]:
        devnet.client.run_command("undo", BUCKET)
    wait_until(lambda: len(list_keys(s3)) == len(bodies), 30, "the restored objects appear")
    assert sorted(read_object(s3, key) for key in list_keys(s3)) == sorted(bodies)


def test_request_that_is_repeated_during_its_commit_pays_for_no_content(stack, devnet):
    s3 = open_bucket(stack, devnet.client, "--bwlimit", "500K:100M")
    initial_count = count_paid_chunks(devnet.client)
    body = os.urandom(900_000)
    first_request = start_thread(try_request, s3.put_object, Key="frame", Body=body)
    wait_until(lambda: count_paid_chunks(devnet.client) > initial_count, 60, "the commit pays")

    # Another object shares the next commit, so the repetition would get another pack.
    other_request = start_thread(try_request, s3.put_object, Key="a", Body=os.urandom(500_000))
    assert try_request(s3.put_object, Key="frame", Body=body) == "ok"
    assert [first_request.result(120)[0], other_request.result(120)[0]] == ["ok", "ok"]
    # Only the two objects together fill a chunk.
    assert list_full_chunks(devnet.client.home) == []
    assert read_object(s3, "frame") == body


def test_repeated_object_replaces_its_lost_chunks(stack, devnet):
    s3 = open_bucket(stack, devnet.client, "--retry-for", "5s")
    body = os.urandom(4 * MIB)
    s3.put_object(Bucket=BUCKET, Key="clip", Body=body)
    assert read_object(s3, "clip") == body
    corrupt_all_copies(devnet.directory, list_full_chunks(devnet.client.home)[:3])

    s3.put_object(Bucket=BUCKET, Key="clip", Body=body)
    output = devnet.directory.parent / "clip"
    devnet.client.run_command("get", f"{BUCKET}/clip", output)
    assert output.read_bytes() == body


def test_date_condition_ignores_changes_of_other_keys(stack, devnet):
    s3 = open_bucket(stack, devnet.client)
    s3.put_object(Bucket=BUCKET, Key="clip", Body=b"clip")
    time.sleep(2)
    date = formatdate(time.time(), usegmt=True)
    time.sleep(2)
    s3.put_object(Bucket=BUCKET, Key="other", Body=b"other")

    assert try_request(s3.get_object, Key="clip", IfUnmodifiedSince=date) == "ok"
    assert try_request(s3.get_object, Key="clip", IfModifiedSince=date).startswith("304")
    assert try_request(s3.get_object, Key="other", IfModifiedSince=date) == "ok"


def test_late_repetition_of_part_fails_no_completion(stack, devnet):
    s3 = open_bucket(stack, devnet.client, "--bwlimit", "1M:100M")
    upload = {"Key": "clip"}
    upload["UploadId"] = s3.create_multipart_upload(Bucket=BUCKET, **upload)["UploadId"]
    # The stream reads a part after a gap only once the completion has listed it.
    bodies = {number: os.urandom(MIB) for number in range(2, 8)}
    parts = [
        {
            "PartNumber": number,
            "ETag": s3.upload_part(Bucket=BUCKET, PartNumber=number, Body=body, **upload)["ETag"],
        }
        for number, body in bodies.items()
    ]
    completion = start_thread(
        try_request, s3.complete_multipart_upload, MultipartUpload={"Parts": parts}, **upload
    )
    time.sleep(1)
    try_request(s3.upload_part, PartNumber=1, Body=b"unlisted", **upload)
    try_request(s3.upload_part, PartNumber=7, Body=bodies[7], **upload)

    assert completion.result(120)[0] == "ok"
    assert read_object(s3, "clip") == b"".join(bodies.values())


def test_write_follows_name_that_another_project_has_just_taken(stack, devnet):
    s3 = open_bucket(stack, devnet.client)
    s3.create_bucket(Bucket="next")
    s3.put_object(Bucket="next", Key="marker", Body=b"")
    devnet.client.run_command("rename", BUCKET, "earlier")
    devnet.client.run_command("rename", "next", BUCKET)

    s3.put_object(Bucket=BUCKET, Key="clip", Body=b"clip")
    assert list_keys(s3) == ["clip", "marker"]
