"""A copy that one run has found damaged is not "Copied and verified" in the next run.

One byte of the first of two copies is inverted after the card has been removed. In the control,
both copies stay intact.
"""

import json
import shutil
import signal
import subprocess

from harness.cards import interrupt_after_copy, invert_byte, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file

# A resumed upload skips each whole stripe of 200 chunks that it has saved.
LARGE_CLIP_SIZE = 330 * MIB
INTERRUPTION_SIZE = 260 * MIB


def prepare_copies(client, directory, clip_size, *options):
    """Returns the arguments of `put`, and the path of the clip in the first copy."""
    card = write_random_file(directory / "A001/clip.mov", clip_size).parent
    arguments = (card, "--copy-to", directory / "ssd", "--copy-to", directory / "raid", *options)
    interrupt_after_copy(client, *arguments)
    shutil.rmtree(card)
    clip_path = directory / "ssd/A001/clip.mov"
    if not IS_CONTROL:
        invert_byte(clip_path, MIB + 5)
    return arguments, clip_path


def check_last_run(earlier_output, outcome):
    was_verified = earlier_output["copies"][0]["is_verified"]
    require_condition(
        was_verified == IS_CONTROL, f"an earlier run has read the copy: {earlier_output}"
    )
    is_verified = any(copy["is_verified"] for copy in outcome.output.get("copies", [])[:1])
    assert_no_bug(
        is_verified and not was_verified,
        f"the first copy had is_verified={was_verified}; unchanged, it now has {is_verified=}, "
        f"with {describe_outcome(outcome)}",
    )


def test_damaged_copy_stays_damaged_after_resume(stack, directory):
    client = start_devnet(stack, directory).client
    arguments, _ = prepare_copies(client, directory, LARGE_CLIP_SIZE)
    options = ("--bwlimit", "50M", "--json", "--progress", "json")
    command = client.build_command("put", *arguments, *options)
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    for line in process.stderr:
        if line.startswith("{") and json.loads(line).get("completed", 0) >= INTERRUPTION_SIZE:
            break
    process.send_signal(signal.SIGINT)
    interrupted_output = json.loads(process.communicate(timeout=60)[0])
    require_condition("link" not in interrupted_output, "the upload was interrupted")
    check_last_run(interrupted_output, client.try_command("put", *arguments))


def test_damaged_copy_stays_damaged_after_repeated_update(stack, directory):
    client = start_devnet(stack, directory).client
    arguments, _ = prepare_copies(client, directory, 4 * MIB, "--update")
    outcomes = [client.try_command("put", *arguments) for _ in range(3)]
    check_last_run(outcomes[0].output, outcomes[2])
