"""`queue check` confirms no card that has an unsaved take.

After the verdict, a recorder without a clock replaces the second of 100 takes by one of the same
length. In the control, it replaces the first.
"""

import os

from harness.cards import check_job, fetch_contents, start_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

RECORDER_TIME = (10**9, 10**9)


def record_take(card, index):
    path = write_random_file(card.mount_point / f"TAKE{index:03}.wav", 50_000)
    os.utime(path, RECORDER_TIME)
    return path


def test_card_check_covers_each_take(stack, directory):
    client = start_devnet(stack, directory).client
    card = stack.enter_context(mount_image(directory / "A", "exfat"))
    for index in range(100):
        record_take(card, index)
    card.remount()
    stack.enter_context(run_client_daemon(client))
    job_id = add_job(client, card.mount_point, "--name", "CARD", "--verify")
    require_condition(wait_for_state(client, job_id, "saved")["safe_to_erase"], "it is verified")
    take = record_take(card, 0 if IS_CONTROL else 1)
    card.remount()
    is_safe = check_job(client, job_id)
    is_saved = take.read_bytes() in fetch_contents(client, "CARD", directory / "output")
    assert_no_bug(
        is_safe and not is_saved,
        f"safe_to_erase={is_safe}; the take is saved: {is_saved}",
    )
