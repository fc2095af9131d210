"""A team's writer gets AccessDenied if it repeats a PutObject above 8 MiB that is still running.

Its tool has given up on the first request, which then commits before the repetition does.

In the control, the object is small enough for the endpoint's buffer.
"""

import os
import time

from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.s3_requests import (
    BUCKET,
    create_sdk_client,
    read_object,
    start_endpoint,
    start_thread,
    try_request,
)
from harness.team_network import TEAM, Production


def test_writer_repeats_running_large_object(stack, directory):
    production = Production(stack, directory, 5)
    s3 = create_sdk_client(start_endpoint(stack, production.add_member("writer", "writer"), *TEAM))
    s3.create_bucket(Bucket=BUCKET)
    body = os.urandom((1 if IS_CONTROL else 9) << 20)

    # Without nodes, the first request outlasts the timeout of its tool.
    production.network.stop_nodes()
    first = start_thread(try_request, s3.put_object, Key="clip", Body=body)
    time.sleep(3)
    second = start_thread(try_request, s3.put_object, Key="clip", Body=body)
    time.sleep(1)
    production.network.start_nodes()
    results = [first.result()[0], second.result()[0]]
    require_condition(read_object(s3, "clip") == body, "the object is saved")
    assert_no_bug(results != ["ok", "ok"], f"the equal requests get {results}")
