"""`put --update --verify` of new clips turns "damaged" into "safe to erase" in `ls`.

The upload's earlier clip is still lost. In the control, the update has no --verify.
"""

import shutil

from harness.cards import write_camera_card
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB
from harness.formats import corrupt_all_copies, list_full_chunks

NO_RETRIES = ("--retry-for", 0)


def get_verdict(client):
    (entry,) = client.run_command("ls")["entries"]
    return entry["verdict"] and entry["verdict"]["result"]


def test_update_verdict_keeps_damaged_verdict(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    card = write_camera_card(directory / "CARD", "CLIP0001.MP4", 8 * MIB)
    client.run_command("put", card, "--update", "--verify")
    corrupt_all_copies(devnet.directory, list_full_chunks(client.home)[:3])
    client.try_command("verify", "CARD", *NO_RETRIES)
    require_condition(get_verdict(client) == "damaged", "a full verify records 'damaged'")

    # The card is formatted and used again.
    shutil.rmtree(card)
    write_camera_card(card, "CLIP0002.MP4")
    client.try_command("put", card, "--update", *([] if IS_CONTROL else ["--verify"]))
    verdict = get_verdict(client)
    get = client.try_command("get", "CARD", directory / "output", *NO_RETRIES)
    require_condition(get.exit_status != 0, "the first clip is still lost")
    assert_no_bug(
        verdict != "damaged",
        f"`ls` shows the verdict '{verdict}' for CARD, whose get ends with {describe_outcome(get)}",
    )
