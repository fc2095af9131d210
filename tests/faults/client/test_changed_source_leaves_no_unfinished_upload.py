"""Regression: after `source_changed` and a successful repeat, `ls` still lists the source as
unfinished.

The file is exported again during the first `put`. In the control, the new export has the same size.
"""

import json

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_changed_source_leaves_no_unfinished_upload(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    clip = write_random_file(directory / "cut.mov", 8 * MIB)
    process = client.start_command("put", clip, "--bwlimit", "2M")
    wait_until(
        lambda: any(entry["saved_bytes"] for entry in client.run_command("ls")["entries"]),
        60,
        "the first put saves a chunk",
    )
    write_random_file(clip, (8 if IS_CONTROL else 9) * MIB)
    error = json.loads(process.communicate(timeout=120)[0]).get("error", {})
    require_condition(error.get("code") == "source_changed", "the first put notices the change")
    client.run_command("put", clip, "--verify")
    states = [entry["state"] for entry in client.run_command("ls")["entries"]]
    assert_no_bug(states != ["saved"], f"after SAFE TO ERASE, `ls` lists cut.mov as {states}")
