"""Regression: `cat GATEWAY_URL/PATH` rewrites dashes and spaces in PATH, and prints another file.

In the control, PATH follows the link itself instead of its gateway URL.
"""

import subprocess

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_gateway_url_path_is_literal(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    clips = [write_random_file(directory / f"Film/Take {dash} 1.mov") for dash in ("\u2013", "-")]
    link = client.run_command("put", directory / "Film")["link"]
    prefix = link if IS_CONTROL else f"http://127.0.0.1:8080/{link}"
    expected_name = clips[0].name
    command = client.build_command("cat", f"{prefix}/{expected_name}")
    process = subprocess.run(command, capture_output=True)
    actual_name = {clip.read_bytes(): clip.name for clip in clips}.get(process.stdout)
    assert_no_bug(
        actual_name != expected_name,
        f"cat of {expected_name!a} exits with {process.returncode} and prints {actual_name!a}",
    )
