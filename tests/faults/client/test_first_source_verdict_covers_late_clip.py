"""Regression: `put A B --verify` prints SAFE TO ERASE for A, which got a clip while B was verified.

In the control, the clip is added to B, the last source, at the same moment.
"""

import json
import os
import subprocess

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


def test_first_source_verdict_covers_late_clip(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    first, last = directory / "SOUND", directory / "B001"
    write_random_file(first / "take1.wav")
    # The zeros need one chunk and no disk space, and make the verification last some seconds.
    os.truncate(write_random_file(last / "b1.mov", MIB), 4096 * MIB)
    changed = last if IS_CONTROL else first
    command = devnet.client.build_command("put", first, last, "--verify", "--json")
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    require_condition(
        any("verifying source 2 of 2" in line for line in process.stderr), "B001 is being verified"
    )
    write_random_file(changed / "take2.wav")
    require_condition(process.poll() is None, "put is still running")
    output = json.loads(process.communicate(timeout=600)[0])
    source = next(item for item in output["sources"] if item["source"] == str(changed))
    match_count = len(devnet.client.run_command("find", "take2.wav")["entries"])
    assert_no_bug(
        source["safe_to_erase"] and match_count == 0,
        f"{changed.name} got take2.wav before any verdict was printed: exit status "
        f"{process.returncode}, safe_to_erase={source['safe_to_erase']}, {match_count} uploads "
        f"have it",
    )
