"""A repeated `put --update` calls a clip "saved before" although the network has lost its chunks.

In the control, the repeated command has no --update.
"""

from harness.cards import write_camera_card
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks

NO_RETRIES = ("--retry-for", 0)


def test_repeated_update_stores_lost_chunks(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    source = write_camera_card(directory / "Day03", "CLIP0001.MP4", 8 * MIB)
    client.run_command("put", source, "--update", "--verify")
    corrupt_all_copies(devnet.directory, list_full_chunks(client.home)[:3])
    verification = client.try_command("verify", "Day03", *NO_RETRIES)
    require_condition(verification.output["result"] == "damaged", "verify reports the loss")
    repair = client.try_command("repair", "Day03", *NO_RETRIES)
    require_condition(repair.exit_status != 0, "the loss exceeds the parity")

    put = client.try_command("put", source, *([] if IS_CONTROL else ["--update"]))
    get = client.try_command("get", "Day03", directory / "output", *NO_RETRIES)
    assert_no_bug(
        put.exit_status == 0 and get.exit_status != 0,
        f"the repeated put: {describe_outcome(put)}, unchanged_file_count="
        f"{put.output.get('unchanged_file_count')}; then get: {describe_outcome(get)}; repair had "
        f"said: {repair.output['error']['message']}",
    )
