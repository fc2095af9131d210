"""No job is SAFE TO ERASE while a card that was added has footage which no upload has."""

import os
import signal
import time

import pytest

from harness.cards import (
    check_job,
    describe_job,
    invert_byte,
    save_card,
    start_devnet,
    write_camera_card,
)
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.fuse_drive import mount_drive
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

pytestmark = pytest.mark.slow


def edit_between_samples(take):
    status = take.stat()
    invert_byte(take, 2 * MIB)
    os.utime(take, ns=(status.st_atime_ns, status.st_mtime_ns))


def test_share_gets_a_clone_at_once(stack, directory):
    """Regression: a card that a running daemon began to read within 10 s counted as the added one.

    Nothing shows the exchange, so there is no control.
    """
    client = start_devnet(stack, directory).client
    card = stack.enter_context(mount_drive(directory / "share")).mount_point / "TAKES"
    take = write_random_file(card / "take.wav", 3 * MIB)
    os.utime(take, (int(time.time()) - 3600,) * 2)
    daemon = stack.enter_context(run_client_daemon(client))
    daemon.send_signal(signal.SIGSTOP)
    job_id = add_job(client, card, "--verify", "--trust-cache")
    edit_between_samples(directory / "share/backing/files/TAKES/take.wav")
    daemon.send_signal(signal.SIGCONT)

    job = wait_for_state(client, job_id, "saved")
    assert_no_bug(job["safe_to_erase"], describe_job(job))
    require_condition(check_job(client, job_id), "the check of the card that is there passes")
    take.unlink()
    assert_no_bug(check_job(client, job_id), "the check without the card")


def test_job_without_verify_keeps_needing_its_card(stack, directory):
    """Regression: such a job notices no clone, but one check with a card enabled those without."""
    client = start_devnet(stack, directory).client
    take = write_random_file(directory / "TAKES/take.wav", 3 * MIB)
    job_id = add_job(client, take.parent)
    with run_client_daemon(client):
        wait_for_state(client, job_id, "saved")
    require_condition(check_job(client, job_id), "the check of the card that is there passes")
    take.unlink()
    assert_no_bug(check_job(client, job_id), "the check without the card")


def test_grown_card_was_added_again(stack, directory):
    """Regression: the card's first job passed, although its second job had saved nothing.

    In the control, the card is added again without a new clip.
    """
    client = start_devnet(stack, directory).client
    card = write_camera_card(directory / "A001", "a.mov")
    with run_client_daemon(client):
        job_id, _ = save_card(client, card, "Film")
    if not IS_CONTROL:
        write_camera_card(card, "b.mov")
    later_job_id = add_job(client, card, "--into", "Film", "--verify")
    ejected_card = card.rename(directory / "ejected")
    assert_no_bug(check_job(client, job_id) != IS_CONTROL, "the first job, with b.mov unsaved")

    ejected_card.rename(card)
    with run_client_daemon(client):
        wait_for_state(client, later_job_id, "saved")
    card.rename(ejected_card)
    assert check_job(client, job_id) and check_job(client, later_job_id)
