"""`put` keeps about 32 bytes per entry, also for the entries that it skips."""

import os

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.faulty_disk import mount_tmpfs
from harness.footage import MIB, write_random_file
from harness.peak_memory import MAX_CLIENT_MEMORY, measure_peak_memory

CLIP_COUNT = 100
FRAME_COUNT = 3000


def test_skipped_entries_stay_within_memory_bound(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    card = mount_tmpfs(directory / "drive", "nr_inodes=1m") / "A001"
    for clip_index in range(CLIP_COUNT):
        clip_name = f"A001_C{clip_index:03}_0101AB"
        write_random_file(card / f"{clip_name}/{clip_name}.wav", 1000)
        for frame_index in range(FRAME_COUNT):
            os.mknod(card / f"{clip_name}/{clip_name}_{frame_index:06}.xmp")
    options = () if IS_CONTROL else ("--exclude", "*.xmp")

    exit_status, peak_size = measure_peak_memory(devnet.client.build_command("put", card, *options))

    require_condition(exit_status == 0, "the card is saved")
    assert_no_bug(
        peak_size > MAX_CLIENT_MEMORY,
        f"`put` of {CLIP_COUNT * 1000} bytes beside {CLIP_COUNT * FRAME_COUNT} sidecar files "
        f"took {peak_size // MIB} MiB with the options {options}",
    )
