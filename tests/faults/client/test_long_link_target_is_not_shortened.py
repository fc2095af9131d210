"""Regression: `get` to ext4 silently changes a link target that has a component of more than 255
bytes.

In the control, the component has 200 bytes.
"""

import os

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_long_link_target_is_not_shortened(stack, directory):
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    card = write_random_file(directory / "A001/a1.mov").parent
    expected_target = "z" * (200 if IS_CONTROL else 300)
    (card / "link").symlink_to(expected_target)
    client.run_command("put", card)
    output = client.run_command("get", "A001", directory / "copy")
    target = os.readlink(directory / "copy/link")  # noqa: PTH115
    assert_no_bug(
        target != expected_target,
        f"the target has {len(target)} bytes; {output['warnings']=}, {output['renamed']=}",
    )
