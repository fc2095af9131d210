"""After a successful `repair`, a listed clip survives the loss of one chunk.

Another clip of its stripe was removed from the project, or is outside the repaired link, and lost
a chunk before the repair. In the control, the repair covers a project with both clips.
"""

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_clips
from harness.formats import corrupt_all_copies

NO_RETRIES = ("--retry-for", 0)


def list_addresses(client, location):
    chunks = client.run_command("verify", location)["chunks"]
    return {bytes.fromhex(chunk["address"]) for chunk in chunks}


@pytest.mark.parametrize("case", ["removal", "shared_link"])
def test_repair_keeps_parity_after_removal(stack, directory, case):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    card = write_clips(directory / "A001", "kept.mov", "test.mov", size=2 * MIB)
    client.run_command("put", card, "--into", "Film")
    kept_addresses = list_addresses(client, "Film/A001/kept.mov")
    test_addresses = list_addresses(client, "Film/A001/test.mov")
    require_condition(len(kept_addresses - test_addresses) == 2, "each clip has 2 data chunks")
    location = "--all"
    if case == "removal" and not IS_CONTROL:
        client.run_command("rm", "Film/A001/test.mov")
    elif not IS_CONTROL:
        location = client.run_command("share", "Film/A001/kept.mov")["link"]

    corrupt_all_copies(devnet.directory, [min(test_addresses - kept_addresses)])
    repair = client.try_command("repair", location, *NO_RETRIES)
    verification = client.try_command("verify", location, *NO_RETRIES)
    corrupt_all_copies(devnet.directory, [min(kept_addresses - test_addresses)])
    get = client.try_command("get", "Film/A001/kept.mov", directory / "output", *NO_RETRIES)
    assert_no_bug(
        repair.exit_status == 0 and get.exit_status != 0,
        f"repair: {describe_outcome(repair)}; verify: {describe_outcome(verification)}; "
        f"get after the loss of one chunk: {describe_outcome(get)} {get.output.get('error')}",
    )
