"""`--copy-to` saves a card with an ASC MHL history under the same `--exclude` as a plain `put`.

The pattern is meant for sidecars or lists, and also matches a part of `ascmhl`. In the control, it
matches only the sidecars.
"""

import pytest

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file


@pytest.mark.parametrize("pattern", ["*.xml", "*.mhl"])
def test_copy_with_excluded_history_file_is_uploaded(stack, directory, pattern):
    client = start_devnet(stack, directory).client
    original = write_random_file(directory / "original/A001/clip.mov", 2 * MIB).parent
    write_random_file(original / "clip.xml", 100)
    client.run_command("put", original, "--copy-to", directory / "shuttle")
    source = directory / "shuttle/A001"

    options = ("--exclude", "clip.xml" if IS_CONTROL else pattern, "--verify")
    outcome = client.try_command("put", source, *options, "--copy-to", directory / "raid")
    plain_outcome = client.try_command("put", source, *options)
    has_copy = (directory / "raid/A001").exists()
    assert_no_bug(
        plain_outcome.exit_status == 0 and outcome.exit_status != 0 and has_copy,
        f"a plain put gives {describe_outcome(plain_outcome)}; with --copy-to, {has_copy=}, "
        f"link={outcome.output.get('link')}, {describe_outcome(outcome)}: "
        f"{outcome.output.get('error')}",
    )
