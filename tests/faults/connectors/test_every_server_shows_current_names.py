"""While the ledger answers, no server gives a name the project that it had MAX_AGE_S ago.

During a slow transfer it may wait or fail instead. The control has no transfer or rotation.
"""

import os
import time
from urllib.parse import unquote

import pytest
from botocore.exceptions import ClientError

from harness.connectors import run_server, send_request, start_gateway
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.s3_requests import BUCKET, create_sdk_client, read_object, start_endpoint, start_thread
from harness.upload_queue import DaemonApi, add_job, run_client_daemon

# The gateway's guide allows "about 15 s", and the others less.
MAX_AGE_S = 16
# A transfer of TRANSFER_SIZE outlasts the test.
SLOW_RATE = "100K"
TRANSFER_SIZE = 8 * MIB
ERROR = "an error"


def start_readers(stack, directory, client, options, contents):
    """Returns for each server a function that gives the key in `contents` of the clip, or ERROR."""
    s3 = create_sdk_client(start_endpoint(stack, client, *options))
    address = start_gateway(stack, client, directory / "gateway.log", "5s", *options)
    mount_point = directory / "mount"
    command = client.build_command("mount", BUCKET, mount_point, "--retry-for", "5s", *options)
    stack.enter_context(run_server(command, directory / "mount.log"))
    wait_until(mount_point.is_mount, 60, "the project is mounted")
    stack.enter_context(run_client_daemon(client, *options))
    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    versions = {content: version for version, content in contents.items()}

    def read_s3():
        try:
            return versions[read_object(s3, "cut.edl")]
        except ClientError:
            return ERROR

    def read_gateway():
        status, body, _ = send_request(address, f"/{BUCKET}/cut.edl")
        return versions[body] if status == 200 else ERROR

    def read_mount():
        try:
            return versions[(mount_point / "cut.edl").read_bytes()]
        except OSError:
            return ERROR

    def read_page():
        status, page = api.call_method("list-uploads")
        if status != 200:
            return ERROR
        (link,) = (item["encoded_location"] for item in page["entries"] if item["name"] == BUCKET)
        client.run_command("get", unquote(link), output := directory / f"{time.monotonic()}")
        return versions[(output / "cut.edl").read_bytes()]

    transfers = {
        "long_commit": [
            lambda: s3.put_object(Bucket="backup", Key="clip", Body=os.urandom(TRANSFER_SIZE)),
            # Its commit waits for the lease of that one.
            lambda: add_job(client, write_random_file(directory / "A001.mov"), "--into", "backup"),
        ],
        "slow_link": [
            lambda: read_object(s3, "large.mov"),
            lambda: send_request(address, f"/{BUCKET}/large.mov"),
            (mount_point / "large.mov").read_bytes,
            lambda: api.call_method(
                "start-download",
                location=client.run_command("share", f"{BUCKET}/large.mov")["link"],
                directory=directory,
            ),
        ],
        "rotation": [lambda: client.run_command("key", "rotate")],
    }
    readers = {"S3": read_s3, "gateway": read_gateway, "mount": read_mount, "page": read_page}
    return readers, transfers


@pytest.mark.parametrize(
    "condition",
    [
        "long_commit",
        *(pytest.param(name, marks=pytest.mark.slow) for name in ("slow_link", "rotation")),
    ],
)
def test_every_server_shows_current_names(stack, directory, condition):
    client = start_network(stack, directory, 5).create_client("client", BALANCE)
    contents = {}
    for version, name in (("old", BUCKET), ("new", "next")):
        contents[version] = write_random_file(directory / name / "cut.edl", 5000).read_bytes()
        write_random_file(directory / name / "large.mov", TRANSFER_SIZE)
        client.run_command("put", directory / name)
    client.run_command("put", write_random_file(directory / "first.mov"), "--into", "backup")
    limits = {"long_commit": f"{SLOW_RATE}:off", "slow_link": f"off:{SLOW_RATE}", "rotation": "off"}
    options = ("--bwlimit", limits[condition])
    readers, transfers = start_readers(stack, directory, client, options, contents)
    require_condition(all(read() == "old" for read in readers.values()), "the first reads work")

    futures = []
    for transfer in [] if IS_CONTROL else transfers[condition]:
        futures.append(start_thread(transfer))
        time.sleep(2)
    if condition == "rotation":
        require_condition(all(future.result(60) for future in futures), "the rotation has ended")
    # A mount follows its project, so that one ends. Neither command needs the lease.
    client.run_command("forget", BUCKET)
    client.run_command("rename", "next", BUCKET)
    time.sleep(MAX_AGE_S)
    is_active = IS_CONTROL or condition == "rotation" or not futures[0].done()
    reads = {name: start_thread(read) for name, read in readers.items()}
    results = {name: future.result(120)[0] for name, future in reads.items()}

    require_condition(is_active, "the transfer is still running")
    allowed_results = {"new"} if condition == "rotation" else {"new", ERROR}
    assert_no_bug(not set(results.values()) <= allowed_results, f"{results}")
