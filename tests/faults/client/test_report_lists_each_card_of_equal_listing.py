"""The report does not merge an unsaved card into the row of a saved one.

Two exFAT cards of a recorder without a clock differ only in the second of 100 takes, and get two
jobs. Only the second card is saved. In the control, they differ in the first take.
"""

import os
import subprocess

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness.cards import invert_byte, mount_volume, start_devnet, unmount_volume
from harness.drive_image import mount_image
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.pages import Pages
from harness.upload_queue import DaemonApi, add_job, run_client_daemon, wait_for_state


def open_pages(stack, client):
    options = webdriver.ChromeOptions()
    for argument in ("--headless", "--no-sandbox", "--no-proxy-server"):
        options.add_argument(argument)
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*")
    service = Service("/usr/bin/chromedriver")
    browser = stack.enter_context(webdriver.Chrome(service=service, options=options))
    url = client.run_command("ui", "--no-browser")["url"]
    browser.get(url)
    return Pages(browser, client, DaemonApi(url))


@pytest.mark.slow
def test_report_lists_each_card_of_equal_listing(stack, directory):
    client = start_devnet(stack, directory).client
    cards = [stack.enter_context(mount_image(directory / name, "exfat")) for name in "AB"]
    reader = directory / "CARD"
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    differing_index = 0 if IS_CONTROL else 1
    job_ids = []
    for card in cards:
        for index in range(100):
            path = card.mount_point / f"TAKE{index:03}.wav"
            write_random_file(path, 50_000, None if index == differing_index else index)
            os.utime(path, (10**9, 10**9))
        card.remount()
        if job_ids:
            unmount_volume(reader)
        mount_volume(card.mount_point, reader)
        job_ids.append(add_job(client, reader, "--verify"))
    require_condition(job_ids[0] != job_ids[1], "each card has a job")
    stack.enter_context(run_client_daemon(client))
    wait_for_state(client, job_ids[1], "saved")
    wait_for_state(client, job_ids[0], "waiting")

    pages = open_pages(stack, client)
    pages.press_button("Report")
    summary = pages.find_visible("//*[@id = 'report-summary'][text()]").text
    assert_no_bug(
        not summary.startswith("1 of 2 cards") or "WAITING" not in pages.read_text(),
        f"one of two cards is not saved, and the report says: {summary}",
    )


@pytest.mark.slow
def test_report_lists_unsaved_clone(stack, directory):
    """In the control, the edited clone differs from its card within a sample."""
    client = start_devnet(stack, directory).client
    cards = [stack.enter_context(mount_image(directory / n, "exfat")).mount_point for n in "AB"]
    reader = directory / "CARD"
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    takes = [write_random_file(card / "take.wav", 3 * MIB, 1) for card in cards]
    invert_byte(takes[1], 0 if IS_CONTROL else 2 * MIB)
    for take in takes:
        os.utime(take, (10**9, 10**9))
    mount_volume(cards[0], reader)
    with run_client_daemon(client):
        job = wait_for_state(client, add_job(client, reader, "--verify"), "saved")
    require_condition(job["safe_to_erase"], "the first card is verified")
    unmount_volume(reader)
    mount_volume(cards[1], reader)
    client.run_command("queue", "pause", add_job(client, reader, "--verify"))

    stack.enter_context(run_client_daemon(client))
    pages = open_pages(stack, client)
    pages.press_button("Report")
    summary = pages.find_visible("//*[@id = 'report-summary'][text()]").text
    assert_no_bug(
        "PAUSED" not in pages.read_text(),
        f"one of two cards is not saved, and the report says: {summary}",
    )
