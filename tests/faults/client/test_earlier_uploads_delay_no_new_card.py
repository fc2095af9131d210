"""Unrelated uploads of 0.3.0 must not hold up a new card that has system metadata.

In `lost_upload`, all chunks of one old upload are lost. In `many_directories`, an old upload has
3,000 directories. In the control, the new card has no `.DS_Store`.
"""

import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest

from harness.administration import EARLIER_RANKING
from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.formats import corrupt_all_copies

ENTRY_COUNT = 3000
TIMEOUT_S = 150
MAX_DURATION_S = 10


@pytest.mark.slow
@pytest.mark.parametrize("case", ["lost_upload", "many_directories"])
def test_earlier_uploads_delay_no_new_card(stack, directory, case):
    network = start_network(stack, directory, 5, **EARLIER_RANKING)
    kit = network.create_client("observer", BALANCE).home / "recovery-kit.txt"
    client = Client(directory / "home")
    command = [Path(os.environ["RELEASE_0_3_BIN"], "larkspur"), "--home", client.home]
    init = ("init", "--network", network.network_file, "--recovery-key", kit)
    subprocess.run([*command, *init], check=True)

    def put_earlier_card(name, paths, size):
        for path in paths:
            write_random_file(directory / name / path, size)
        subprocess.run([*command, "put", directory / name], check=True, capture_output=True)

    lost_addresses = set()
    if case == "lost_upload":
        put_earlier_card("OLD", ["a.mov", "b.mov"], 3_000_000)
        lost_addresses = network.list_chunks(0)
        for index in range(5):
            put_earlier_card(f"A00{index}", ["a.mov", "b.mov"], 10_000)
    else:
        put_earlier_card("OLD", [f"{index}/a.mov" for index in range(ENTRY_COUNT)], 10)
    client.run_command("ls")
    if lost_addresses:
        corrupt_all_copies(directory, list(map(bytes.fromhex, lost_addresses)))

    card = directory / "NEW"
    for index in range(2 if lost_addresses else ENTRY_COUNT):
        write_random_file(card / f"{index}.dng", 100)
    if not IS_CONTROL:
        write_random_file(card / ".DS_Store", 6000)
    start_time = time.monotonic()
    process = network.start_command(client, "put", card)
    with suppress(subprocess.TimeoutExpired):
        process.wait(TIMEOUT_S)
    duration_s = time.monotonic() - start_time
    assert_no_bug(
        process.returncode != 0 or duration_s > MAX_DURATION_S,
        f"status {process.returncode} after {duration_s:.1f} s",
    )
