"""A presigned PutObject works with metadata or a storage class in its query.

The AWS SDKs for JavaScript and Ruby move such headers into the signed query. In the control, the
URL has no such parameter.
"""

import http.client
from contextlib import closing
from urllib.parse import urlsplit

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.s3_endpoint import ACCESS_KEY, SECRET_KEY, run_s3_endpoint

QUERIES = ("x-amz-meta-scene=12", "x-amz-storage-class=STANDARD", "x-amz-acl=private")


def send_presigned_put(url):
    request = AWSRequest("PUT", url)
    S3SigV4QueryAuth(Credentials(ACCESS_KEY, SECRET_KEY), "s3", "us-east-1").add_auth(request)
    parts = urlsplit(request.url)
    with closing(http.client.HTTPConnection(parts.netloc, timeout=60)) as connection:
        connection.request("PUT", f"{parts.path}?{parts.query}", b"content")
        return connection.getresponse().status


def test_presigned_put_accepts_signed_parameters(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    endpoint = stack.enter_context(run_s3_endpoint(client))
    endpoint.create_sdk_client().create_bucket(Bucket="film")
    url = f"{endpoint.url}/film/clip.mov?x-id=PutObject"
    statuses = {
        query: send_presigned_put(url if IS_CONTROL else f"{url}&{query}") for query in QUERIES
    }
    assert_no_bug(set(statuses.values()) != {200}, f"HTTP statuses: {statuses}")
