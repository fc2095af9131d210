"""A key that is not UTF-8 can be read as the SDK lists it, and no deletion of it is false."""

import os

from harness.devnet import run_devnet
from harness.s3_requests import (
    BUCKET,
    create_sdk_client,
    list_keys,
    read_object,
    start_endpoint,
    try_request,
)


def test_s3_reads_name_that_is_not_utf8(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    card = directory / "card"
    for name in (b"\xe9t\xe9/caf\xe9.mov", b"twin\xe8", b"twin\xe9"):
        path = card / os.fsdecode(name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(name)
    devnet.client.run_command("put", card, "--into", BUCKET)
    s3 = create_sdk_client(start_endpoint(stack, devnet.client))

    twin_key, _, key = list_keys(s3)
    assert read_object(s3, key) == b"\xe9t\xe9/caf\xe9.mov"
    assert try_request(s3.delete_object, Key=key).startswith("InvalidRequest")
    assert try_request(s3.get_object, Key=twin_key).startswith("InvalidRequest")
    assert len(list_keys(s3)) == 3
