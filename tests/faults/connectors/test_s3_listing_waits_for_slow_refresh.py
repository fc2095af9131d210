"""While the ledger and all nodes answer, a listing has the objects that were saved long before.

A refusal or a longer wait also passes. In the control, the owner's downlink has no limit.
"""

import time

from botocore.exceptions import ClientError

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.s3_requests import BUCKET, create_sdk_client, list_keys, start_endpoint

TEAM = ("--team", "Production")
OBJECT_COUNT = 150
DELAY_S = 10


def test_s3_listing_waits_for_slow_refresh(stack, directory):
    network = start_network(stack, directory, 5)
    owner = network.create_client("owner", 10**9)
    writer = network.create_client("writer")
    team = owner.run_command("team", "create", TEAM[1])
    owner.run_command("wallet", "transfer", team["payment_code"], 10**8, "--reference", "1")
    owner.run_command("team", "add", TEAM[1], writer.get_account(), "--role", "writer")
    writer.run_command("team", "join", team["account"])
    writer_s3 = create_sdk_client(start_endpoint(stack, writer, *TEAM))
    writer_s3.create_bucket(Bucket=BUCKET)
    limit = () if IS_CONTROL else ("--bwlimit", "100M:125K")
    owner_s3 = create_sdk_client(start_endpoint(stack, owner, *TEAM, *limit))

    for index in range(OBJECT_COUNT):
        writer_s3.put_object(Bucket=BUCKET, Key=f"Day1/frame{index:04}.dng", Body=b"%d" % index)
    time.sleep(DELAY_S)
    try:
        key_count = len(list_keys(owner_s3))
    except ClientError as error:
        assert_no_bug(False, f"the listing is refused: {error}")
        return
    assert_no_bug(
        key_count != OBJECT_COUNT,
        f"{DELAY_S} s after the last write, a successful listing has {key_count} of "
        f"{OBJECT_COUNT} objects",
    )
