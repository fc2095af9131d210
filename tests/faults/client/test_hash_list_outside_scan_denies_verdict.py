"""A truncated clip gets no SAFE TO ERASE if an MHL list above the source or in the trash shows it.

In the control, the list is in the source's root.
"""

import hashlib
import os

import pytest

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file

TIME = "2027-01-04T10:00:00Z"


def write_hash_list(directory, clip):
    content = clip.read_bytes()
    (directory / "offload.mhl").write_text(
        f'<?xml version="1.0" encoding="UTF-8"?>\n<hashlist version="1.1"><creatorinfo>'
        f"<startdate>{TIME}</startdate><finishdate>{TIME}</finishdate></creatorinfo>"
        f"<hash><file>{clip.relative_to(directory)}</file><size>{len(content)}</size>"
        f"<md5>{hashlib.md5(content).hexdigest()}</md5></hash></hashlist>\n"
    )


@pytest.mark.slow
@pytest.mark.parametrize("location", ["parent", "trash"])
def test_hash_list_outside_scan_denies_verdict(stack, directory, location):
    client = start_devnet(stack, directory).client
    source = directory / "Day03/A001"
    clip_directory = source if location == "parent" else source / ".Trashes/501/A000"
    clip = write_random_file(clip_directory / "C001.mov", 300_000)
    write_random_file(source / "C002.mov")
    list_directory = source.parent if location == "parent" else clip_directory
    write_hash_list(source if IS_CONTROL else list_directory, clip)
    os.truncate(clip, 1000)
    outcome = client.try_command("put", source, "--verify")
    is_safe = outcome.output.get("safe_to_erase")
    assert_no_bug(is_safe, f"{describe_outcome(outcome)}, safe_to_erase={is_safe}")
    require_condition(clip.name in str(outcome.output), f"put names the clip: {outcome.output}")
