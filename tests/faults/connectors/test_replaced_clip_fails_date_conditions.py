"""A date condition tells a client that a name now leads to another clip, even if it is no newer.

In the control, the clip that takes the name has a later modification time.
"""

import os
import time
from email.utils import formatdate

import pytest
from botocore.exceptions import ClientError

from harness.connectors import send_request, start_gateway
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips
from harness.programs import wait_until
from harness.s3_endpoint import run_s3_endpoint

FIRST_TIME_S = 1_700_000_000
PATH = "/film/edit/cut.mov"


@pytest.mark.parametrize("time_offset_s", [-3600, 0])
def test_replaced_clip_fails_date_conditions(stack, directory, time_offset_s):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", 10**9)
    source = write_clips(directory / "edit", "cut.mov", "other.mov")
    os.utime(source / "cut.mov", (0, FIRST_TIME_S))
    os.utime(source / "other.mov", (0, FIRST_TIME_S + (3600 if IS_CONTROL else time_offset_s)))
    client.run_command("put", source, "--into", "film")
    address = start_gateway(stack, client, directory / "gateway.log")
    s3 = stack.enter_context(run_s3_endpoint(client)).create_sdk_client()
    date = formatdate(FIRST_TIME_S, usegmt=True)

    client.run_command("rm", "film/edit/cut.mov")
    client.run_command("mv", "film/edit/other.mov", "film/edit/cut.mov")
    expected = (source / "other.mov").read_bytes()
    wait_until(lambda: send_request(address, PATH)[1] == expected, 60, "the name has the clip")
    time.sleep(2)
    resume_headers = {"If-Unmodified-Since": date, "Range": "bytes=500-"}
    statuses = {
        "gateway revalidation": send_request(address, PATH, {"If-Modified-Since": date})[0],
        "gateway resumption": send_request(address, PATH, resume_headers)[0],
    }
    try:
        response = s3.get_object(Bucket="film", Key="edit/cut.mov", IfModifiedSince=date)
    except ClientError as error:
        response = error.response
    statuses["S3 revalidation"] = response["ResponseMetadata"]["HTTPStatusCode"]
    assert_no_bug({206, 304} & set(statuses.values()), f"with the old Last-Modified: {statuses}")
