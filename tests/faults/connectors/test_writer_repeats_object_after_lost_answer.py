"""A team's writer gets AccessDenied for an object that its own request has just saved.

The connection breaks after the commit, so `aws` repeats the PutObject. The endpoint takes the
repetition for a replacement, which only an owner may make.

In the control, the answer arrives.
"""

import os
import socket
from contextlib import suppress
from urllib.parse import urlsplit

from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.s3_requests import (
    BUCKET,
    create_sdk_client,
    read_object,
    start_endpoint,
    start_thread,
    try_request,
)
from harness.team_network import TEAM, Production


def start_proxy(stack, url, dropped_answers):
    """Returns the URL of a proxy that closes the connection instead of the first status 200."""
    listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))

    def forward_bytes(source, target):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if b"HTTP/1.1 200" in data and not dropped_answers and not IS_CONTROL:
                    dropped_answers.append(data)
                    break
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        while True:
            tool, _ = listener.accept()
            server = socket.create_connection((urlsplit(url).hostname, urlsplit(url).port))
            start_thread(forward_bytes, tool, server)
            start_thread(forward_bytes, server, tool)

    start_thread(accept_connections)
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_writer_repeats_object_after_lost_answer(stack, directory):
    writer = Production(stack, directory, 5).add_member("writer", "writer")
    endpoint = start_endpoint(stack, writer, *TEAM)
    s3 = create_sdk_client(endpoint)
    s3.create_bucket(Bucket=BUCKET)
    clip = write_random_file(directory / "A001.mov", 100_000)
    dropped_answers = []
    url = start_proxy(stack, endpoint.url, dropped_answers)

    failure = None
    try:
        endpoint.run_tool("aws", "--endpoint-url", url, "s3", "cp", clip, f"s3://{BUCKET}/")
    except RuntimeError as error:
        failure = str(error).partition("exited")[2]
    require_condition(IS_CONTROL or dropped_answers, "an answer was dropped")
    require_condition(read_object(s3, clip.name) == clip.read_bytes(), "the object is saved")
    assert_no_bug(failure, f"the object is saved, and aws has exited {failure or 'with 0'}")


def test_writer_repeats_only_equal_object(stack, directory):
    writer = Production(stack, directory, 5).add_member("writer", "writer")
    s3 = create_sdk_client(start_endpoint(stack, writer, *TEAM))
    s3.create_bucket(Bucket=BUCKET)
    # The endpoint streams an object of this size.
    body = os.urandom(9 << 20)
    for _ in range(2):
        assert try_request(s3.put_object, Key="clip", Body=body) == "ok"
    for arguments in ({"Body": body[::-1]}, {"Body": body, "Metadata": {"take": "2"}}):
        assert try_request(s3.put_object, Key="clip", **arguments).startswith("AccessDenied")
    assert read_object(s3, "clip") == body
