"""A successful CompleteMultipartUpload means that the object has the parts that it lists.

In the control, the second request repeats the list of the first one.
"""

import os

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB
from harness.s3_requests import BUCKET, create_sdk_client, read_object, start_endpoint, try_request


def test_repeated_completion_checks_its_part_list(stack, directory):
    network = start_network(stack, directory, 5)
    s3 = create_sdk_client(start_endpoint(stack, network.create_client("client", 10**9)))
    s3.create_bucket(Bucket=BUCKET)
    upload = {"Key": "clip"}
    upload["UploadId"] = s3.create_multipart_upload(Bucket=BUCKET, **upload)["UploadId"]
    contents = [os.urandom(5 * MIB) for _ in range(3)]
    parts = []
    for number, content in enumerate(contents, 1):
        response = s3.upload_part(Bucket=BUCKET, PartNumber=number, Body=content, **upload)
        parts.append({"PartNumber": number, "ETag": response["ETag"]})

    first_parts = parts if IS_CONTROL else parts[:2]
    s3.complete_multipart_upload(Bucket=BUCKET, MultipartUpload={"Parts": first_parts}, **upload)
    result = try_request(
        s3.complete_multipart_upload,
        MultipartUpload={"Parts": parts},
        **upload,
    )
    content = read_object(s3, "clip")
    assert_no_bug(
        result == "ok" and content != b"".join(contents),
        f"completing with 3 parts of 5 MiB gives '{result}', and the object has "
        f"{len(content) // MIB} MiB",
    )
