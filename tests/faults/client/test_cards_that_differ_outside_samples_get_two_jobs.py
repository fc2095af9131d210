"""Two exFAT cards with equal listings and current times differ in one of 100 takes.

In the control, that take is the first, which the identity of a job samples.
"""

import os
import subprocess
import time

import pytest

from harness.cards import mount_volume, start_devnet, unmount_volume
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.upload_queue import add_job

DIFFERING_INDEX = 0 if IS_CONTROL else 1
TAKE_SIZE = 50_000
# The offset and the bytes that each card writes over an equal take, given its random bytes.
DIFFERENCES = {
    "take": lambda noise: (0, noise),
    "header": lambda noise: (0, noise[:100]),
    "around_silence": lambda noise: (10_000, noise[:5000] + bytes(20_000)),
    "inner_bytes": lambda noise: (10_000, noise[:5000]),
}


@pytest.mark.slow
@pytest.mark.parametrize("difference", DIFFERENCES)
def test_cards_that_differ_outside_samples_get_two_jobs(stack, directory, difference):
    client = start_devnet(stack, directory).client
    reader, unix_time_s = directory / "CARD", int(time.time()) - 3600
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    job_ids = []
    for name in "AB":
        card = stack.enter_context(mount_image(directory / name, "exfat"))
        for index in range(100):
            take = write_random_file(card.mount_point / f"TAKE{index:03}.wav", TAKE_SIZE, index)
            if index == DIFFERING_INDEX:
                offset, content = DIFFERENCES["take" if IS_CONTROL else difference](
                    os.urandom(TAKE_SIZE)
                )
                with take.open("r+b") as file:
                    file.seek(offset)
                    file.write(content)
            os.utime(take, (unix_time_s, unix_time_s))
        card.remount()
        mount_volume(card.mount_point, reader)
        job_ids.append(add_job(client, reader, "--verify"))
        unmount_volume(reader)
    assert_no_bug(job_ids[0] == job_ids[1], f"the two cards have the job ids {job_ids}")
