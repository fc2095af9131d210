"""A repeated `get` leaves alone an edited clip of which its partial file is still a second name.

Without an exclusive rename, `get` links the partial file and then unlinks it. The test makes the
state of a kill between the two.
"""

import subprocess

import pytest

from harness.cards import start_devnet
from harness.fault_test import assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


@pytest.mark.parametrize("location", ["A001", "A001/clip.mov"])
def test_get_rewrites_no_file_that_it_has_published(stack, directory, location):
    client = start_devnet(stack, directory).client
    original = write_random_file(directory / "A001/clip.mov", MIB)
    client.run_command("put", original.parent)
    output = directory / "drive/output"
    # The first run is there only to record the mount points, which it does by renaming.
    client.run_command("get", location, directory / "first")
    tracer = [
        "strace",
        "-f",
        "-o",
        "/dev/null",
        "--trace=renameat2",
        "--inject=renameat2:signal=KILL",
    ]
    subprocess.run([*tracer, *client.build_command("get", location, output)])
    partials = [path for path in output.parent.rglob("*") if path.stat().st_size == MIB]
    require_condition(len(partials) == 1, "one complete partial file remains")
    edited = directory / "edited.mov"
    edited.hardlink_to(partials[0])
    with edited.open("r+b") as file:
        file.write(b"graded")

    client.run_command("get", location, output)
    assert_no_bug(not edited.read_bytes().startswith(b"graded"), "the edited clip was rewritten")
    assert (
        output / "clip.mov" if output.is_dir() else output
    ).read_bytes() == original.read_bytes()
