"""Regression: after an addition, `repair --all` no longer repairs a shared link of a card.

The link's manifest chunk is lost, `repair --all` runs, and then the mirror is lost.
In the control, no card is added after `share`.
"""

import base64

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.formats import corrupt_all_copies

NO_RETRIES = ("--retry-for", 0)


def test_repair_all_covers_shared_links(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    options = ("--into", "Film", "--verify")
    client.run_command("put", write_random_file(directory / "A001/a.mov").parent, *options)
    link = client.run_command("share", "Film/A001")["link"]
    if not IS_CONTROL:
        client.run_command("put", write_random_file(directory / "B001/b.mov").parent, *options)
    link_bytes = base64.urlsafe_b64decode(link.removeprefix("lark2"))
    manifest_address, mirror_address = link_bytes[:32], link_bytes[71:103]

    corrupt_all_copies(devnet.directory, [manifest_address])
    (upload,) = client.run_command("repair", "--all", *NO_RETRIES)["uploads"][-1:]
    corrupt_all_copies(devnet.directory, [mirror_address])
    listing = client.try_command("ls", link, *NO_RETRIES)
    assert_no_bug(
        listing.exit_status != 0,
        f"repair --all reported '{upload['result']}' between the two losses; "
        f"the error of `ls` of the shared link is {listing.get_error_code()}",
    )
