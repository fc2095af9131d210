"""Regression: a take got other bytes at a quarter of its length, and kept its size and time.

The page's check of the reader and the verdict of a copied card read only samples of it.
In the control, the take stays as it is.
"""

import os
import signal
import subprocess

from harness.cards import check_job, invert_byte, start_devnet
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

TAKE_SIZE = 6 * MIB


def record_take(stack, directory):
    card = stack.enter_context(mount_image(directory / "A", "exfat"))
    take = write_random_file(card.mount_point / "TAKE.wav", TAKE_SIZE)
    os.utime(take, (int(take.stat().st_mtime) - 3600,) * 2)
    card.remount()
    return card, take


def edit_take(card, take):
    status = take.stat()
    if not IS_CONTROL:
        invert_byte(take, TAKE_SIZE // 4)
    os.utime(take, ns=(status.st_atime_ns, status.st_mtime_ns))
    card.remount()


def test_card_check_covers_each_byte(stack, directory):
    client = start_devnet(stack, directory).client
    card, take = record_take(stack, directory)
    stack.enter_context(run_client_daemon(client))
    job_id = add_job(client, card.mount_point, "--verify")
    wait_for_state(client, job_id, "saved")
    require_condition(check_job(client, job_id), "the card passes")
    edit_take(card, take)
    is_safe = check_job(client, job_id)
    assert_no_bug(is_safe != IS_CONTROL, f"safe_to_erase={is_safe}")


def test_verdict_of_copied_card_covers_each_byte(stack, directory):
    client = start_devnet(stack, directory).client
    card, take = record_take(stack, directory)
    arguments = (card.mount_point, "--copy-to", directory / "ssd", "--verify", "--bwlimit", "4M")
    with subprocess.Popen(
        client.build_command("put", *arguments),
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        require_condition(any("can be removed" in line for line in process.stderr), "it is copied")
        process.send_signal(signal.SIGSTOP)
        edit_take(card, take)
        process.send_signal(signal.SIGCONT)
        output, errors = process.communicate()
    assert_no_bug((process.returncode == 0) != IS_CONTROL, f"{output}{errors}")
    require_condition(IS_CONTROL or "has changed since it was copied" in errors, errors)
