"""`rm` in one upload takes another upload out of the catalog.

Both began with the same source. The same removal gives the same link, which has only one entry.

In the control, the second removal is of another file.
"""

from harness.cards import list_matching_paths, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips


def test_removal_keeps_name_of_other_upload(stack, directory):
    client = start_devnet(stack, directory).client
    source = write_clips(directory / "Day03", "A001.mov", "A002.mov", "TEST.mov")
    client.run_command("put", source)
    client.run_command("rm", "Day03/TEST.mov")
    client.run_command("put", source, "--name", "Delivery")
    require_condition(len(list_matching_paths(client, "A001.mov")) == 2, "both are listed")

    client.run_command("rm", "Delivery/A002.mov" if IS_CONTROL else "Delivery/TEST.mov")
    # The owner believes that Day03 still has the clips.
    client.run_command("forget", "Delivery")
    paths = list_matching_paths(client, "A001.mov")
    assert_no_bug(paths != ["Day03/A001.mov"], f"after `forget Delivery`, the clip is at {paths}")
