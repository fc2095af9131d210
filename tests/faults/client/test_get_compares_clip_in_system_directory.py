"""`get` fails if the output has a truncated clip, also in a directory of the operating system.

In the control, the clip is in an ordinary directory.
"""

import os

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_clips

CLIP_PATH = ("CLIPS" if IS_CONTROL else ".TemporaryItems") + "/recovered.mov"


def test_get_compares_clip_in_system_directory(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    card = write_clips(directory / "A001", "A001.mov", CLIP_PATH, size=2 * MIB)
    client.run_command("put", card, "--verify")
    output = directory / "output"
    client.run_command("get", "A001", output)
    require_condition((output / CLIP_PATH).exists(), "the upload has the clip")
    os.truncate(output / CLIP_PATH, MIB)

    get = client.try_command("get", "A001", output, "--update")
    assert_no_bug(
        get.exit_status == 0 and (output / CLIP_PATH).stat().st_size != 2 * MIB,
        f"get --update: {describe_outcome(get)}, warnings {get.output.get('warnings')}",
    )
