"""A truncated clip is SAFE TO ERASE if the MHL list that shows it has a name with a leading dot.

In the control, the list's name has none.
"""

import hashlib
import os

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file

TIME = "2027-01-04T10:00:00Z"


@pytest.mark.known_bug
def test_hidden_hash_list_is_not_ignored(stack, directory):
    client = stack.enter_context(run_devnet(directory / "network", 5)).client
    clip = write_random_file(directory / "A001/C001.mov", 300_000)
    (clip.parent / ("A001.mhl" if IS_CONTROL else ".A001.mhl")).write_text(
        f'<?xml version="1.0" encoding="UTF-8"?>\n<hashlist version="1.1"><creatorinfo>'
        f"<username>user</username><hostname>host</hostname><tool>offload</tool>"
        f"<startdate>{TIME}</startdate><finishdate>{TIME}</finishdate></creatorinfo>"
        f"<hash><file>{clip.name}</file><size>300000</size>"
        f"<md5>{hashlib.md5(clip.read_bytes()).hexdigest()}</md5></hash></hashlist>\n"
    )
    os.truncate(clip, 1000)
    outcome = client.try_command("put", clip.parent, "--verify")
    assert_no_bug(
        outcome.output.get("safe_to_erase"),
        f"{describe_outcome(outcome)}, safe_to_erase={outcome.output.get('safe_to_erase')}",
    )
