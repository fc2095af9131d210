"""A repeated CompleteMultipartUpload must not take effect a second time.

The endpoint is killed after the ledger has recorded a completion, and before its answer. After the
restart, another client reads that object and replaces it. The first client then repeats its
request. In the control the endpoint is killed after its answer.
"""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError

from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.programs import wait_until
from harness.s3_endpoint import S3Endpoint

LOCATION = {"Bucket": "film", "Key": "clip"}


def test_repeated_completion_keeps_later_object(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(5, "--positions", 16)
    endpoint = S3Endpoint(network.create_client("client", BALANCE))
    stack.callback(lambda: endpoint.process.kill())
    s3 = endpoint.create_sdk_client()
    s3.create_bucket(Bucket=LOCATION["Bucket"])
    first_content, later_content = os.urandom(MIB // 2), os.urandom(MIB // 2)
    upload = LOCATION | {"UploadId": s3.create_multipart_upload(**LOCATION)["UploadId"]}
    tag = s3.upload_part(PartNumber=1, Body=first_content, **upload)["ETag"]
    completion = upload | {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": tag}]}}

    def count_catalog_records():
        return network.query_database("SELECT count(*) FROM catalog_records")[0][0]

    def read_object():
        return s3.get_object(**LOCATION)["Body"].read()

    record_count = count_catalog_records()
    with ThreadPoolExecutor() as pool:
        if not IS_CONTROL:
            network.proxy.hold_replies = lambda: count_catalog_records() > record_count
        request = pool.submit(s3.complete_multipart_upload, **completion)
        wait_until(lambda: count_catalog_records() > record_count, 60, "the ledger has the commit")
        if IS_CONTROL:
            request.result()
        endpoint.process.kill()
    network.proxy.hold_replies = lambda: False
    endpoint.kill_and_restart()
    require_condition(read_object() == first_content, "the completion has taken effect")
    s3.put_object(Body=later_content, **LOCATION)
    require_condition(read_object() == later_content, "the object is replaced")

    with contextlib.suppress(ClientError):
        s3.complete_multipart_upload(**completion)
    assert_no_bug(
        read_object() != later_content,
        f"after the repeated completion, the object has the "
        f"{'first' if read_object() == first_content else 'later'} content",
    )
