"""`put A B --verify` prints SAFE TO ERASE for A, which another computer has removed meanwhile.

The command sleeps, as with a closed lid, once A's checks are done. In the control, the other
computer removes B, whose checks are not done yet.
"""

import json
import os
import signal
import subprocess

import pytest

from harness.cards import list_matching_paths
from harness.devnet import Client, run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file


@pytest.mark.parametrize("command_name", ["rm", "forget"])
def test_earlier_source_verdict_covers_catalog_change(stack, directory, command_name):
    client = stack.enter_context(run_devnet(directory / "network", 7)).client
    other_client = Client(directory / "other_home")
    other_client.run_command("init", "--recovery-key", client.home / "recovery-kit.txt")
    first, last = directory / "A001", directory / "B001"
    write_random_file(first / "A001.mov")
    # The zeros need one chunk and no disk space, and make the verification last some seconds.
    os.truncate(write_random_file(last / "B001.mov", MIB), 2048 * MIB)
    removed = last if IS_CONTROL else first

    options = ["--into", "Film/Day02"] if command_name == "rm" else []
    command = client.build_command("put", first, last, *options, "--verify", "--json")
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    require_condition(
        any("verifying source 2 of 2" in line for line in process.stderr), "B001 is being verified"
    )
    process.send_signal(signal.SIGSTOP)
    prefix = "Film/Day02/" if command_name == "rm" else ""
    other_client.run_command(command_name, prefix + removed.name)
    require_condition(process.poll() is None, "put is still running")
    process.send_signal(signal.SIGCONT)

    output = json.loads(process.communicate(timeout=600)[0])
    source = next(item for item in output["sources"] if item["source"] == str(removed))
    paths = list_matching_paths(client, f"{removed.name}.mov")
    assert_no_bug(
        source["safe_to_erase"] and not paths,
        f"`{command_name}` of {removed.name} finished before any verdict was printed: exit status "
        f"{process.returncode}, safe_to_erase={source['safe_to_erase']}, find lists {paths}",
    )
