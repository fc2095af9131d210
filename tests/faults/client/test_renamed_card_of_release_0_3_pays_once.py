"""P4: a renamed and grown card of 0.3.0 pays only for its change, whatever the times of its files.

Five other uploads of 0.3.0 are nearer to its size. With `camera_clock_ahead`, its files are dated
two days after their upload. With `new_times`, it was copied without its times. The control has
neither.
"""

import os
import subprocess
import time
from pathlib import Path

import pytest

from harness.administration import EARLIER_RANKING
from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file

FRAME_COUNT = 200
FRAME_SIZE = 60_000
MAX_PAID_CHUNK_COUNT = 7


def set_times(card, offset_s):
    unix_time_s = int(time.time()) + offset_s
    for path in card.rglob("*.ari"):
        os.utime(path, (unix_time_s, unix_time_s))


@pytest.mark.slow
@pytest.mark.parametrize("case", ["camera_clock_ahead", "new_times"])
def test_renamed_card_of_release_0_3_pays_once(stack, directory, case):
    network = start_network(stack, directory, 5, **EARLIER_RANKING)
    kit = network.create_client("observer", BALANCE).home / "recovery-kit.txt"
    client = Client(directory / "home")
    command = [Path(os.environ["RELEASE_0_3_BIN"], "larkspur"), "--home", client.home]
    init = ("init", "--network", network.network_file, "--recovery-key", kit)
    subprocess.run([*command, *init], check=True, capture_output=True)
    card = directory / "A001"
    write_random_file(card / ".DS_Store", 6000)
    for index in range(FRAME_COUNT):
        write_random_file(card / f"CLIPS/{index:04}.ari", FRAME_SIZE)
    set_times(card, 2 * 86400 if case == "camera_clock_ahead" and not IS_CONTROL else -3600)
    subprocess.run([*command, "put", card], check=True, capture_output=True)
    for index in range(5):
        other = write_random_file(
            directory / f"B00{index}/b.mov", FRAME_COUNT * FRAME_SIZE + 90_000
        )
        subprocess.run([*command, "put", other.parent], check=True, capture_output=True)

    shelf = card.rename(directory / "shelf")
    if case == "new_times" and not IS_CONTROL:
        set_times(shelf, 0)
    write_random_file(shelf / "CLIPS/9999.ari", FRAME_SIZE)
    paid_count = client.run_command("put", shelf)["paid_chunk_count"]
    assert_no_bug(paid_count > MAX_PAID_CHUNK_COUNT, f"{paid_count} chunks were paid")
