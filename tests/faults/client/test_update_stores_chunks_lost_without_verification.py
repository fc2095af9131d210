"""`put --update` does not succeed while a clip that it calls unchanged has lost its chunks.

In the control, `verify` has found the loss before.
"""

import pytest

from harness.cards import start_devnet, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks


@pytest.mark.slow
def test_update_stores_chunks_lost_without_verification(stack, directory):
    devnet = start_devnet(stack, directory)
    client = devnet.client
    source = write_camera_card(directory / "Day03", "CLIP0001.MP4", 8 * MIB)
    client.run_command("put", source, "--update", "--verify")
    corrupt_all_copies(devnet.directory, list_full_chunks(client.home)[:3])
    if IS_CONTROL:
        result = client.try_command("verify", "Day03", "--retry-for", 0).output["result"]
        require_condition(result == "damaged", "verify reports the loss")

    update = client.try_command("put", source, "--update")
    download = client.try_command("get", "Day03", directory / "output", "--retry-for", 0)
    assert_no_bug(
        update.exit_status == 0 and download.exit_status != 0,
        f"put --update: {describe_outcome(update)}; then get: {describe_outcome(download)}",
    )
