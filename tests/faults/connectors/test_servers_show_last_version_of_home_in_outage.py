"""In an outage, running servers show an older version than their home has seen.

A card is saved, verified and pinned in the same home just before the ledger fails. For the whole
outage the mount, the gateway and the S3 endpoint then say that the card does not exist.

In the control, the servers poll the ledger once more before it fails.
"""

import time

import pytest

from harness.connectors import send_request, start_gateway
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips
from harness.mount import mount_link
from harness.s3_requests import BUCKET, create_sdk_client, list_keys, start_endpoint

# The guide allows about 15 s.
FOLLOW_DURATION_S = 20


@pytest.mark.slow
def test_servers_show_last_version_of_home_in_outage(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_clips(directory / "A", "A001.mov"), "--into", BUCKET)
    s3 = create_sdk_client(start_endpoint(stack, client), 60)
    address = start_gateway(stack, client, directory / "gateway.log")
    mount_point = directory / "footage"
    stack.enter_context(mount_link(client, BUCKET, mount_point))
    require_condition(send_request(address, f"/{BUCKET}/A/A001.mov")[0] == 200, "A is served")

    card = write_clips(directory / "B", "B001.mov")
    client.run_command("put", card, "--into", BUCKET, "--verify")
    client.run_command("pin", f"{BUCKET}/B")
    if IS_CONTROL:
        time.sleep(FOLLOW_DURATION_S)
    network.ledgers[0].kill()
    time.sleep(FOLLOW_DURATION_S)

    path = f"/{BUCKET}/B/B001.mov"
    new_address = start_gateway(stack, client, directory / "new-gateway.log")
    require_condition(send_request(new_address, path)[0] == 200, "a new gateway serves B")
    has_card = {
        "mount": (mount_point / "B/B001.mov").exists(),
        "gateway": send_request(address, path)[0] != 404,
        "S3": "B/B001.mov" in list_keys(s3),
    }
    assert_no_bug(not all(has_card.values()), f"the running servers have card B: {has_card}")
