"""CopyObject copies the object that the client has named.

s5cmd encodes x-amz-copy-source as a query value, so a space is "+" and a plus sign is "%2B". In
the control, the space is "%20".
"""

from botocore.exceptions import ClientError

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.s3_endpoint import run_s3_endpoint

SOURCE_KEY = "Day 1/cam A B.mov"
OTHER_KEY = "Day+1/cam+A+B.mov"


def encode_spaces(request, **_):
    source = request.headers["x-amz-copy-source"]
    request.headers.replace_header("x-amz-copy-source", source.replace("%20", "+"))


def copy_and_read(sdk, key):
    try:
        sdk.copy_object(Bucket="film", Key=key, CopySource={"Bucket": "film", "Key": SOURCE_KEY})
    except ClientError as error:
        return str(error)
    return sdk.get_object(Bucket="film", Key=key)["Body"].read().decode()


def test_copy_source_decodes_plus_as_space(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    sdk = stack.enter_context(run_s3_endpoint(client)).create_sdk_client()
    if not IS_CONTROL:
        sdk.meta.events.register("before-sign.s3.CopyObject", encode_spaces)
    sdk.create_bucket(Bucket="film")
    sdk.put_object(Bucket="film", Key=SOURCE_KEY, Body=b"the source")
    results = [copy_and_read(sdk, "first.mov")]
    sdk.put_object(Bucket="film", Key=OTHER_KEY, Body=b"another object")
    results.append(copy_and_read(sdk, "second.mov"))
    assert_no_bug(
        results != ["the source"] * 2,
        f"the copy has {results[1]!r} if '{OTHER_KEY}' exists, and otherwise: {results[0]}",
    )
