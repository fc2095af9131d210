"""A `put --copy-to --verify` of 0.4.0 (in RELEASE_0_4_BIN) resumes without its card.

It was interrupted after its upload, during its verification, and the client is then upgraded.
In the control, the present release has started it too.
"""

import signal
import subprocess

import pytest

from harness.cards import (
    EarlierClient,
    mount_volume,
    start_devnet,
    unmount_volume,
    write_camera_card,
)
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.programs import wait_until


@pytest.mark.slow
@pytest.mark.known_bug
def test_copy_of_release_0_4_resumes_its_verification(stack, directory):
    network = start_devnet(stack, directory)
    client = (Client if IS_CONTROL else EarlierClient)(directory / "home")
    client.run_command("init", "--network", network.network_file)
    network.run_ledger_command("deposit", client.get_account(), 10**9, "--reference", "card")
    reader = directory / "CARD"
    mount_volume(write_camera_card(directory / "card", "a.mov", 2 * MIB), reader)
    arguments = ("put", reader, "--copy-to", directory / "ssd", "--verify")
    # The verification downloads the clip, which takes 20 s.
    with subprocess.Popen(client.build_command(*arguments, "--bwlimit", "10M:100K")) as process:
        wait_until(
            lambda: any(item["state"] == "saved" for item in client.run_command("ls")["entries"]),
            60,
            "the upload is listed",
            0.05,
        )
        process.send_signal(signal.SIGINT)
    require_condition(process.returncode != 0, "put was interrupted before its verdict")
    unmount_volume(reader)
    outcome = Client(client.home).try_command(*arguments)
    assert_no_bug(
        outcome.exit_status != 0, f"status {outcome.exit_status}: {outcome.output.get('error')}"
    )
