"""`get --update --include '*.xml'` leaves the valid ASC MHL history of a copy valid.

The pattern fetches the sidecar files, and matches the upload's longer chain file, but not its new
generation. In the control, the pattern does not match the chain file.
"""

import re

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_clips


def test_update_keeps_chain_without_its_generation(stack, directory):
    client = start_devnet(stack, directory).client
    copy, output_directory = directory / "ssd/A001", directory / "edit"
    for name in ("a.mov", "a.xml"):
        card = write_clips(directory / "A001", name)
        client.run_command("put", card, "--update", "--copy-to", copy.parent)
        client.run_command("put", copy, "--update", "--into", "Film")
        if name == "a.mov":
            client.run_command("get", "Film", output_directory)

    pattern = "a.xml" if IS_CONTROL else "*.xml"
    outcome = client.try_command("get", "Film", output_directory, "--update", "--include", pattern)
    history = output_directory / "A001/ascmhl"
    names = re.findall("<path>(.*?)</path>", (history / "ascmhl_chain.xml").read_text())
    absent_names = [name for name in names if not (history / name).exists()]
    assert_no_bug(absent_names, f"{describe_outcome(outcome)}; the chain names {absent_names}")
