"""Each entry that `put` skips adds at most 32 bytes to its peak memory.

In the control, the pattern matches the entries' directories, so `put` skips only those.
"""

import os

import pytest

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.faulty_disk import mount_tmpfs
from harness.footage import MIB, write_random_file
from harness.peak_memory import measure_peak_memory

ENTRY_COUNT = 300_000
MAX_ENTRY_SIZE = 32
TOLERANCE = 16 * MIB


def measure_put(client, card):
    pattern = "sidecars*" if IS_CONTROL else "*.xmp"
    command = client.build_command("put", card, "--exclude", pattern)
    exit_status, peak_size = measure_peak_memory(command)
    require_condition(exit_status == 0, f"{card.name} is saved")
    return peak_size


@pytest.mark.slow
def test_skipped_entry_takes_32_bytes(stack, directory):
    client = start_devnet(stack, directory).client
    drive = mount_tmpfs(directory / "drive", "nr_inodes=1m")
    small_card, large_card = (write_random_file(drive / name / "clip.wav").parent for name in "AB")
    for index in range(ENTRY_COUNT):
        parent = large_card / f"sidecars{index // 3000}"
        parent.mkdir(exist_ok=True)
        os.mknod(parent / f"{index:06}.xmp")

    growth = measure_put(client, large_card) - measure_put(client, small_card)
    assert_no_bug(
        growth > ENTRY_COUNT * MAX_ENTRY_SIZE + TOLERANCE,
        f"the peak memory grows by {growth // ENTRY_COUNT} bytes per entry",
    )
