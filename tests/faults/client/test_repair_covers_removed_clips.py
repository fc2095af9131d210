"""`verify --all` and `repair --all` cover the clips that only earlier and shared links reach.

In the control, the clip is not removed from its project.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_clips
from harness.formats import corrupt_all_copies

NO_RETRIES = ("--retry-for", 0)


def list_addresses(client, location):
    chunks = client.run_command("verify", location)["chunks"]
    return {bytes.fromhex(chunk["address"]) for chunk in chunks}


def test_repair_covers_removed_clips(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    card = write_clips(directory / "A001", "first.mov", "second.mov", size=2 * MIB)
    client.run_command("put", card, "--into", "Film")
    shared_link = client.run_command("share", "Film/A001")["link"]
    addresses = sorted(
        list_addresses(client, "Film/A001/first.mov")
        - list_addresses(client, "Film/A001/second.mov")
    )
    require_condition(len(addresses) == 2, "the clip has 2 data chunks")
    if not IS_CONTROL:
        client.run_command("rm", "Film/A001")

    # The stripe has one parity chunk, so it survives both losses if the first one is repaired.
    corrupt_all_copies(devnet.directory, addresses[:1])
    verification = client.try_command("verify", "--all", *NO_RETRIES)
    repair = client.try_command("repair", "--all", *NO_RETRIES)
    corrupt_all_copies(devnet.directory, addresses[1:])
    get = client.try_command("get", shared_link, directory / "output", *NO_RETRIES)
    assert_no_bug(
        repair.exit_status == 0 and get.exit_status != 0,
        f"verify --all: {describe_outcome(verification)}; repair --all: "
        f"{describe_outcome(repair)}; get of the shared link: {describe_outcome(get)}",
    )
