"""Claims and spending limits of jobs whose card was queued, copied or paid for before."""

import os

import pytest

from harness.drive_image import can_mount_image, mount_image
from harness.fault_test import assert_no_bug
from harness.footage import MIB, describe_tree, write_clips, write_random_file
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon, wait_for_state

CLIP_SIZE = 2 * MIB

pytestmark = pytest.mark.slow


@pytest.fixture
def card(tmp_path):
    return write_clips(tmp_path / "CARD", "CLIPS/a.mov", "CLIPS/b.mov", size=CLIP_SIZE)


def wait_for_result(client, job_id):
    def find_job():
        job = list_jobs(client)[job_id]
        return None if job["state"] in ("queued", "running") else job

    return wait_until(find_job, 120, f"job {job_id} has ended or is waiting")


def copy_card(client, card, copy_directory):
    """Returns the id of a job that has made its copy, but has not finished its upload."""
    job_id = add_job(client, card, "--copy-to", copy_directory, "--verify")
    with run_client_daemon(client, "--bwlimit", "64K"):
        wait_until(lambda: list_jobs(client)[job_id]["is_copied"], 60, "the card is copied")
    return job_id


@pytest.mark.skipif(not can_mount_image(), reason="mounting an image needs FUSE and a loop device")
def test_new_job_reads_a_card_whose_sizes_and_times_are_unchanged(client, tmp_path):
    with mount_image(tmp_path / "reader", "exfat") as drive, run_client_daemon(client):
        clip = write_random_file(drive.mount_point / "a.mov", CLIP_SIZE)
        drive.remount()
        arguments = (drive.mount_point, "--copy-to", tmp_path / "ssd", "--verify")
        wait_for_state(client, add_job(client, *arguments), "saved")
        status = clip.stat()
        with clip.open("r+b") as file:
            file.write(b"another header")
        os.utime(clip, ns=(status.st_atime_ns, status.st_mtime_ns))
        drive.remount()

        job = wait_for_state(client, add_job(client, *arguments), "saved")
        assert job["safe_to_erase"]
        client.run_command("get", job["link"], tmp_path / "output")
        is_equal = (tmp_path / "output/a.mov").read_bytes() == clip.read_bytes()
        assert_no_bug(not is_equal, f"the upload equals the card: {is_equal}")


def test_new_job_rereads_an_existing_copy(client, card, tmp_path):
    arguments = (card, "--copy-to", tmp_path / "first", "--copy-to", tmp_path / "second")
    with run_client_daemon(client):
        wait_for_state(client, add_job(client, *arguments), "saved")
        write_random_file(tmp_path / "second/CARD/CLIPS/b.mov", CLIP_SIZE)
        job = wait_for_result(client, add_job(client, *arguments))
    wrong_claim = {"path": str(tmp_path / "second/CARD"), "is_verified": True}
    assert_no_bug(wrong_claim in job["copies"], f"copies: {job['copies']}")


def test_copied_job_needs_no_card_after_a_second_job(client, card, tmp_path):
    job_ids = [copy_card(client, card, tmp_path / name) for name in ("first", "second")]
    card.rename(tmp_path / "removed")
    with run_client_daemon(client):
        states = [wait_for_result(client, job_id)["state"] for job_id in job_ids]
    assert_no_bug(states != ["saved", "saved"], f"states: {states}")


def test_removing_a_changed_card_does_not_make_it_safe_to_erase(client, card, tmp_path):
    job_id = copy_card(client, card, tmp_path / "ssd")
    write_random_file(card / "CLIPS/new.mov")
    with run_client_daemon(client):
        assert wait_for_state(client, job_id, "failed")["error"]["code"] == "source_changed"
        card.rename(tmp_path / "removed")
        client.run_command("queue", "resume", job_id)
        job = wait_for_result(client, job_id)
    assert_no_bug(job["safe_to_erase"], f"the retried job: {job}")


def test_max_total_covers_a_payment_just_before_a_kill(client, tmp_path):
    max_total = 6700
    card = write_clips(tmp_path / "CARD", *(f"{index}.mov" for index in range(60)), size=MIB + 5)
    initial_balance = client.get_balance()
    job_id = add_job(client, card, "--update", "--max-total", max_total)
    with run_client_daemon(client, "--bwlimit", "3M") as daemon:
        wait_until(lambda: client.get_balance() < initial_balance, 60, "a payment", 0.01)
        daemon.kill()
    write_random_file(card / "later.mov", 8 * MIB)
    with run_client_daemon(client):
        wait_for_result(client, job_id)
    spent_amount = initial_balance - client.get_balance()
    assert_no_bug(spent_amount > max_total, f"spent {spent_amount} with --max-total {max_total}")


def test_cards_of_one_name_get_separate_copies(client, tmp_path):
    cards = [
        write_clips(tmp_path / f"reader-{index}/Untitled", "CLIPS/a.mov", size=CLIP_SIZE)
        for index in range(4)
    ]
    options = ("--copy-to", tmp_path / "first", "--copy-to", tmp_path / "second")
    job_ids = [add_job(client, card, *options) for card in cards]
    with run_client_daemon(client):
        for card, job_id in zip(cards, job_ids, strict=True):
            copies = wait_for_state(client, job_id, "saved")["copies"]
            trees = [describe_tree(tmp_path / copy["path"] / "CLIPS") for copy in copies]
            assert trees == [describe_tree(card / "CLIPS")] * 2
