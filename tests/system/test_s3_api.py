"""The S3 endpoint, through the AWS SDK."""

import base64
import hashlib
import http.client
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.parse import urlsplit

import pytest
from botocore.exceptions import ClientError

from harness.fault_test import assert_no_bug
from harness.programs import wait_until
from harness.s3_endpoint import count_paid_chunks, run_s3_endpoint

MIB = 1 << 20


@pytest.fixture
def endpoint(client):
    with run_s3_endpoint(client, "--spool-size", "24M") as running:
        yield running


@pytest.fixture
def s3(endpoint):
    sdk_client = endpoint.create_sdk_client()
    sdk_client.create_bucket(Bucket="film")
    return sdk_client


def get_error_code(operation, **arguments):
    try:
        operation(**{"Bucket": "film"} | arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]
    return None


def read_object(s3, key, **arguments):
    return s3.get_object(Bucket="film", Key=key, **arguments)["Body"].read()


def list_keys(s3, **arguments):
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket="film", MaxKeys=2, **arguments)
    return sorted(pages.search("[Contents[].Key, CommonPrefixes[].Prefix][] | [?@]"))


def put_presigned(s3, key, body, headers):
    url = urlsplit(s3.generate_presigned_url("put_object", {"Bucket": "film", "Key": key}))
    with closing(http.client.HTTPConnection(url.netloc, timeout=120)) as connection:
        connection.request("PUT", f"{url.path}?{url.query}", body, headers)
        return connection.getresponse().status


class Multipart:
    def __init__(self, s3, key):
        self.s3 = s3
        self.names = {"Bucket": "film", "Key": key}
        self.names["UploadId"] = s3.create_multipart_upload(**self.names)["UploadId"]
        self.contents = {}

    def send_part(self, number, content):
        self.s3.upload_part(**self.names, PartNumber=number, Body=content)
        self.contents[number] = content

    def complete_upload(self, numbers):
        """Returns the object's expected content."""
        parts = [
            {"PartNumber": number, "ETag": hashlib.md5(self.contents[number]).hexdigest()}
            for number in numbers
        ]
        self.s3.complete_multipart_upload(**self.names, MultipartUpload={"Parts": parts})
        return b"".join(self.contents[number] for number in numbers)


def list_part_files(client):
    return list(client.home.glob("s3-spool/*/*/*.part"))


def test_needs_keys(client, endpoint, s3):
    assert client.try_command("serve", "s3").get_error_code() == "invalid_argument"
    other_client = endpoint.create_sdk_client("another secret")
    assert get_error_code(other_client.put_object, Key="a") == "SignatureDoesNotMatch"
    assert list_keys(s3) == []


def test_objects_are_files_of_project(client, s3, tmp_path):
    content = os.urandom(9 * MIB + 5)
    key = "Day 1/a+b & <c>%41é.mov"
    stored = s3.put_object(Bucket="film", Key=key, Body=content, Metadata={"scene": "4  b"})
    assert stored["ETag"] == f'"{hashlib.md5(content).hexdigest()}"'
    s3.copy_object(Bucket="film", Key="copy", CopySource={"Bucket": "film", "Key": key})
    head = s3.head_object(Bucket="film", Key="copy")
    assert (head["Metadata"], head["ETag"]) == ({"scene": "4  b"}, stored["ETag"])
    assert read_object(s3, "copy", Range=f"bytes={MIB - 1}-{MIB}") == content[MIB - 1 : MIB + 1]
    assert get_error_code(s3.get_object, Key=key, Range="bytes=99999999-") == "InvalidRange"
    assert get_error_code(s3.get_object, Key=key, IfNoneMatch=head["ETag"]) == "304"
    assert get_error_code(s3.get_object, Key=key, IfMatch='"0"') == "PreconditionFailed"
    client.run_command("get", f"film/{key}", tmp_path / "clip")
    assert (tmp_path / "clip").read_bytes() == content

    s3.put_object(Bucket="film", Key="Day 1.txt")
    s3.put_object(Bucket="film", Key="empty/")
    all_keys = ["Day 1.txt", key, "copy", "empty/"]
    assert list_keys(s3) == all_keys
    assert list_keys(s3, Delimiter="/") == ["Day 1.txt", "Day 1/", "copy", "empty/"]
    assert get_error_code(s3.delete_bucket) == "BucketNotEmpty"
    s3.delete_objects(Bucket="film", Delete={"Objects": [{"Key": name} for name in all_keys]})
    assert list_keys(s3, Delimiter="/") == []
    client.run_command("undo", "film")
    wait_until(lambda: list_keys(s3) == all_keys, 30, "the restored keys")


def test_refused_requests_change_and_cost_nothing(client, s3):
    s3.put_object(Bucket="film", Key="day/clip", Body=b"footage")
    balance = client.get_balance()
    wrong_md5 = base64.b64encode(bytes(16)).decode()
    for operation, arguments, expected_code in [
        (s3.put_object, {"ContentMD5": wrong_md5}, "BadDigest"),
        (s3.put_object, {"ChecksumCRC32": "AAAAAQ=="}, "BadDigest"),
        (s3.put_object, {"ACL": "public-read"}, "NotImplemented"),
        (s3.put_object, {"Metadata": {"note": "x" * 3000}}, "MetadataTooLarge"),
        (s3.put_object, {"Key": "day"}, "InvalidRequest"),
        (s3.put_object, {"Key": "day/clip/below"}, "InvalidRequest"),
        (s3.put_object, {"Key": "day//clip"}, "InvalidArgument"),
        (s3.put_object, {"Bucket": "absent"}, "NoSuchBucket"),
        (s3.put_object_acl, {"ACL": "private"}, "NotImplemented"),
        (s3.delete_object_tagging, {}, "NotImplemented"),
        (s3.delete_object, {"VersionId": "7"}, "NotImplemented"),
        (s3.delete_object, {"Key": "day"}, None),
        (s3.delete_object, {"Key": "day/"}, None),
        (s3.get_object, {"Key": "day"}, "NoSuchKey"),
    ]:
        assert get_error_code(operation, **{"Key": "day/clip"} | arguments) == expected_code
    assert (list_keys(s3), read_object(s3, "day/clip")) == (["day/clip"], b"footage")
    assert client.get_balance() == balance


def test_bucket_name_must_match_project_exactly(client, s3, tmp_path):
    (tmp_path / "clip.mov").write_bytes(b"clip")
    client.run_command("put", tmp_path / "clip.mov", "--into", "Trailer")
    assert get_error_code(s3.create_bucket, Bucket="trailer") == "BucketAlreadyExists"
    assert get_error_code(s3.delete_object, Bucket="trailer", Key="clip.mov") == "NoSuchBucket"
    assert get_error_code(s3.head_object, Bucket="Trailer", Key="clip.mov") is None


def test_refusal_after_empty_object_is_reported(s3):
    s3.put_object(Bucket="film", Key="empty", Body=b"")
    assert get_error_code(s3.put_object, Key="empty/clip.mov", Body=b"clip") == "InvalidRequest"


def test_one_conditional_write_wins(s3):
    def race_writers(headers):
        bodies = [os.urandom(8) for _ in range(8)]
        with ThreadPoolExecutor(8) as pool:
            statuses = list(pool.map(lambda body: put_presigned(s3, "lock", body, headers), bodies))
        assert sorted(statuses) == [200] + [412] * 7
        assert read_object(s3, "lock") == bodies[statuses.index(200)]

    race_writers({"If-None-Match": "*"})
    race_writers({"If-Match": s3.head_object(Bucket="film", Key="lock")["ETag"]})


def test_concurrent_small_objects_share_chunks(client, s3):
    contents = {os.urandom(8).hex(): os.urandom(4096) for _ in range(640)}
    with ThreadPoolExecutor(64) as pool:
        list(
            pool.map(
                lambda key: s3.put_object(Bucket="film", Key=key, Body=contents[key]), contents
            )
        )
        assert list(pool.map(lambda key: read_object(s3, key), contents)) == list(contents.values())
    assert count_paid_chunks(client) < len(contents) / 4


def test_multipart_upload_exceeds_spool_and_survives_kills(client, endpoint, s3, tmp_path):
    upload = Multipart(s3, "clip.mov")
    for number in (2, 1, 3, 5, 4, 6, 7, 8):
        upload.send_part(number, os.urandom(5 * MIB + number))
        if number == 5:
            endpoint.kill_and_restart()
    content = upload.complete_upload(range(1, 9))
    assert list_part_files(client) == []
    endpoint.kill_and_restart()
    upload.complete_upload(range(1, 9))
    assert read_object(s3, "clip.mov") == content
    # The data, its parity, and three manifests with their mirrors.
    assert count_paid_chunks(client) == 41 + 1 + 6
    (tmp_path / "clip.mov").write_bytes(content)
    assert client.run_command("put", tmp_path / "clip.mov")["paid_chunk_count"] == 2


def test_object_has_only_listed_versions_of_saved_parts(client, s3):
    upload = Multipart(s3, "clip.mov")
    for number, size in enumerate((MIB + 1, 0, 2 * MIB + 3, 2 * MIB, MIB), 1):
        upload.send_part(number, os.urandom(size))
    wait_until(lambda: len(list_part_files(client)) == 1, 120, "the release of the saved parts")
    upload.send_part(1, b"replaced")
    upload.send_part(9, b"after a gap")
    content = upload.complete_upload([1, 2, 4, 5, 9])
    assert read_object(s3, "clip.mov") == content


def test_damaged_part_is_refused_until_sent_again(client, s3):
    upload = Multipart(s3, "clip.mov")
    upload.send_part(2, b"second")
    list_part_files(client)[0].write_bytes(b"sekond")
    upload.send_part(1, b"first")
    with pytest.raises(ClientError, match="InvalidPart"):
        upload.complete_upload([1, 2])
    upload.send_part(2, b"second")
    assert upload.complete_upload([1, 2]) == read_object(s3, "clip.mov")


def test_aborted_upload_frees_spool(client, s3):
    upload = Multipart(s3, "clip.mov")
    upload.send_part(3, b"bytes")
    assert [part["Size"] for part in s3.list_parts(**upload.names)["Parts"]] == [5]
    assert len(s3.list_multipart_uploads(Bucket="film")["Uploads"]) == 1
    s3.abort_multipart_upload(**upload.names)
    assert get_error_code(s3.list_parts, **upload.names) == "NoSuchUpload"
    assert list_part_files(client) == []


def test_aborted_upload_is_not_listed_as_unfinished(client, s3):
    upload = Multipart(s3, "clip.mov")
    upload.send_part(1, os.urandom(2 * MIB))
    wait_until(lambda: not list_part_files(client), 120, "the release of the saved part")
    s3.abort_multipart_upload(**upload.names)
    names = [entry["name"] for entry in client.run_command("ls")["entries"]]
    assert_no_bug(names != ["film"], f"ls lists {names}")


def test_forget_accepts_name_of_unfinished_object(client, s3):
    Multipart(s3, "day1/clip.mov").send_part(1, os.urandom(2 * MIB))
    wait_until(lambda: not list_part_files(client), 120, "the release of the saved part")

    def list_names():
        return [entry["name"] for entry in client.run_command("ls")["entries"]]

    assert list_names() == ["film", "day1/clip.mov"]
    client.run_command("forget", "day1/clip.mov")
    assert list_names() == ["film"]


def test_deletion_of_other_objects_keeps_card_safe_to_erase(client, s3, tmp_path):
    keys = ("proxies/a", "sound/b")
    for key in keys:
        s3.put_object(Bucket="film", Key=key, Body=b"object")
    clip = tmp_path / "clip.mov"
    clip.write_bytes(b"clip")
    link = client.run_command("put", clip, "--into", "film", "--verify")["link"]
    s3.delete_objects(Bucket="film", Delete={"Objects": [{"Key": key} for key in keys]})
    outcome = client.try_command("verify", f"{link}/clip.mov", "--source", clip)
    assert_no_bug(outcome.exit_status != 0, f"verify: {outcome.output.get('error')}")


def test_upload_abandoned_before_restart_does_not_block_spool(client):
    with run_s3_endpoint(client, "--spool-size", "24M", "--bwlimit", "100K") as endpoint:
        s3 = endpoint.create_sdk_client()
        s3.create_bucket(Bucket="film")
        abandoned = Multipart(s3, "clip.mov")
        for number in range(1, 5):
            abandoned.send_part(number, os.urandom(5 * MIB))
    with run_s3_endpoint(client, "--spool-size", "24M") as endpoint:
        s3 = endpoint.create_sdk_client()
        upload = Multipart(s3, "clip.mov")
        for number, content in abandoned.contents.items():
            upload.send_part(number, content)
        assert upload.complete_upload(range(1, 5)) == read_object(s3, "clip.mov")
    assert count_paid_chunks(client) == 20 + 1 + 6
