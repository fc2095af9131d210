"""The pages' verdicts follow the cards, their copies and their projects."""

import shutil
import subprocess

import psutil
import pytest
from selenium.webdriver import Keys
from selenium.webdriver.common.by import By

from harness.footage import MIB, write_clips, write_random_file
from harness.upload_queue import add_job, list_jobs, wait_for_state

CHECK_LABEL = "Check before erasing"


@pytest.fixture
def card(tmp_path):
    return write_clips(tmp_path / "G002", "CLIPS/a.mov", "CLIPS/b.mov", "CLIPS/c.mov", "index.xml")


def run_for_text(client, *arguments):
    command = client.build_command(*arguments)
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def save_card(client, card, *options):
    return wait_for_state(client, add_job(client, card, "--verify", *options), "saved")


def test_verdict_follows_a_move_and_a_removal(client, open_pages, card):
    pages = open_pages(client.home)
    job_id = save_card(client, card, "--into", "Doc/Day02")["job_id"]
    pages.wait_for_text("SAFE TO ERASE")
    client.run_command("mv", "Doc/Day02", "Doc/Day05")
    pages.wait_for_text("Doc/Day02/G002 (as of ")
    pages.press_button(CHECK_LABEL)
    pages.wait_for_text("Doc/Day05/G002 (as of ")
    pages.press_button("Projects")
    pages.press_button("Doc", "Doc")
    pages.press_button("Edit", "Day05")
    pages.press_button("Remove")
    pages.wait_for_text("Nothing here")
    pages.press_button("Cards")
    pages.wait_for_text("VERIFIED")
    assert "SAFE TO ERASE" not in pages.read_text()
    pages.press_button(CHECK_LABEL)
    pages.wait_for_text("REMOVED")
    for page, expected_text in [("Cards", "REMOVED"), ("Report", "0 of 1 card verified")]:
        pages.press_button(page)
        pages.wait_for_text(expected_text)
        assert "SAFE TO ERASE" not in pages.read_text()
    assert not list_jobs(client)[job_id]["safe_to_erase"]


def test_changed_card_loses_its_badge_also_after_a_reload(client, open_pages, card):
    pages = open_pages(client.home)
    save_card(client, card)
    pages.wait_for_text("SAFE TO ERASE")
    write_clips(card, "CLIPS/later.mov")
    pages.press_button(CHECK_LABEL)
    pages.wait_for_text("CHECK THE CARD")
    pages.browser.refresh()
    pages.wait_for_text("Do not erase it: at ")
    assert "SAFE TO ERASE" not in pages.read_text()


def test_next_card_at_its_path_leaves_a_dated_fact_and_one_click(client, open_pages, card):
    pages = open_pages(client.home)
    save_card(client, card)
    pages.wait_for_text("SAFE TO ERASE")
    shutil.rmtree(card)
    client.run_command("queue", "cancel", add_job(client, write_clips(card, "CLIPS/other.mov")))
    pages.wait_for_text("Check it again before you erase it")
    assert "SAFE TO ERASE" not in pages.read_text()
    assert "VERIFIED at " in run_for_text(client, "queue", "list")
    pages.press_button(CHECK_LABEL)
    pages.wait_for_text("has another card")
    shutil.rmtree(card)
    pages.press_button(CHECK_LABEL)
    pages.wait_for_text("This holds until ")
    assert "SAFE TO ERASE until " in run_for_text(client, "queue", "list")
    pages.press_button("Report")
    pages.wait_for_text("1 of 2 cards verified")
    assert "SAFE TO ERASE" not in pages.read_text()


def test_card_with_a_moved_clip_outlasts_another_removal(client, open_pages, card, tmp_path):
    pages = open_pages(client.home)
    job_id = save_card(client, card, "--into", "Doc/Day01")["job_id"]
    save_card(client, write_clips(tmp_path / "G003", "d.mov"), "--into", "Doc/Day02")
    client.run_command("mv", "Doc/Day01/G002/CLIPS/a.mov", "Doc/Selects/a.mov")
    client.run_command("rm", "Doc/Day02/G003")
    assert pages.api.check_job(job_id)["safe_to_erase"]
    pages.wait_for_text("SAFE TO ERASE")
    assert "REMOVED" not in pages.read_text()


def test_stalled_daemon_leaves_only_the_dated_fact(client, open_pages, card):
    pages = open_pages(client.home)
    save_card(client, card)
    pages.wait_for_text("SAFE TO ERASE")
    (daemon,) = [
        process
        for process in psutil.process_iter(["cmdline"])
        if {str(client.home), "daemon"} <= set(process.info["cmdline"] or ())
    ]
    daemon.suspend()
    try:
        pages.wait_for_text("Check it again before you erase it")
    finally:
        daemon.resume()
    pages.wait_for_text("SAFE TO ERASE")


def test_second_card_under_a_bandwidth_limit_names_the_limit(client, open_pages, tmp_path):
    pages = open_pages(client.home)
    pages.api.call_method("set-bwlimit", bwlimit="200K")
    for name in "AB":
        add_job(client, write_random_file(tmp_path / name / "clip.mov", 60 * MIB).parent)
    pages.wait_for_text("have reached the bandwidth limit")
    assert "nodes are slow" not in pages.read_text() + run_for_text(client, "queue", "list")


def add_copied_job(client, pages, directory):
    pages.api.call_method("set-bwlimit", bwlimit="100K")
    card = write_random_file(directory / "A001/clip.mov", 8 * MIB).parent
    job_id = add_job(client, card, "--into", "Doc", "--verify", "--copy-to", directory / "ssd")
    pages.wait_for_text("You can remove the card")
    return card, job_id


def test_deleted_copy_of_a_paused_job_is_only_a_dated_fact(client, open_pages, tmp_path):
    pages = open_pages(client.home)
    _, job_id = add_copied_job(client, pages, tmp_path)
    client.run_command("queue", "pause", job_id)
    shutil.rmtree(tmp_path / "ssd/A001")
    pages.wait_for_text("PAUSED")
    pages.wait_for_text("Copy, verified at ")
    assert "remove the card" not in pages.read_text() + run_for_text(client, "queue", "list")
    pages.press_button("Report")
    pages.wait_for_text("(verified at ")
    pages.press_button("Cards")
    pages.api.call_method("set-bwlimit", bwlimit="")
    pages.press_button("Resume")
    pages.wait_for_text("SAFE TO ERASE")
    assert "keep the card" not in pages.read_text()
    assert (tmp_path / "ssd/A001/clip.mov").exists()


def test_card_that_grows_after_its_copy_gets_advice_that_works(client, open_pages, tmp_path):
    pages = open_pages(client.home)
    card, job_id = add_copied_job(client, pages, tmp_path)
    write_clips(card, "later.mov")
    pages.api.call_method("set-bwlimit", bwlimit="")
    wait_for_state(client, job_id, "failed")
    pages.wait_for_text("Its upload is not verified")
    assert not {"retry", "Retry"} & set(pages.read_text().split())
    assert "It is not saved" not in pages.read_text()


def test_report_dates_the_path_of_an_unverified_job(client, open_pages, card):
    pages = open_pages(client.home)
    wait_for_state(client, add_job(client, card, "--into", "Doc/Day02"), "saved")
    client.run_command("rm", "Doc/Day02/G002")
    pages.press_button("Report")
    pages.wait_for_text("Doc/Day02 (as of ")
    pages.wait_for_text("Saved at ")


def test_printed_link_opens_only_the_card(client, open_pages, card, tmp_path):
    open_pages(client.home)
    client.run_command("put", write_clips(tmp_path / "PRIVATE", "secret.mov"), "--into", "Doc")
    texts = [run_for_text(client, "put", card, "--into", "Doc")]
    job = save_card(client, card, "--into", "Doc")
    for text in [*texts, run_for_text(client, "queue", "list")]:
        (link,) = [word for word in text.split() if word.startswith(job["link"][:4])]
        paths = [entry["path"] for entry in client.run_command("ls", link)["entries"]]
        assert "index.xml" in paths and "PRIVATE" not in str(paths)


def test_card_with_excluded_clips_has_no_plain_verdict(client, open_pages, card):
    pages = open_pages(client.home)
    pages.choose_path("Choose a folder", card)
    pages.wait_for_text("Saving them costs about")
    pages.find_visible("//summary").click()
    pages.type_text("exclude", "CLIPS", "dialog")
    pages.wait_for_text("will NOT be saved")
    pages.press_button("Start")
    for page in ("Cards", "Report"):
        pages.press_button(page)
        pages.wait_for_text("PARTLY SAVED")
        pages.wait_for_text("(3 files, 2.9 KiB)")
        assert "SAFE TO ERASE" not in pages.read_text()
    pages.wait_for_text("0 of 1 card verified")


def test_card_with_the_recovery_kit_is_refused(client, open_pages, card):
    pages = open_pages(client.home)
    pages.press_button("Account")
    pages.press_button("Save another copy")
    pages.type_text("path", f"{card}{Keys.ENTER}", "dialog")
    pages.accept_alert()
    pages.wait_for_text("Saved as")
    pages.press_button("Cards")
    pages.choose_path("Choose a folder", card)
    pages.wait_for_text("Saving them costs about")
    pages.press_button("Start")
    assert "larkspur-recovery-kit" in pages.find_visible("//dialog//*[@role = 'alert']").text
    assert "--exclude" not in pages.read_text()
    assert list_jobs(client) == {}


def test_deleted_copy_is_unverified(client, open_pages, tmp_path):
    pages = open_pages(client.home)
    pages.api.call_method("set-bwlimit", bwlimit="100K")
    card = write_random_file(tmp_path / "A001/clip.mov", 30 * MIB).parent
    add_job(client, card, "--verify", "--copy-to", tmp_path / "ssd")
    pages.wait_for_text("Copy, verified at")
    shutil.rmtree(tmp_path / "ssd/A001")
    pages.wait_for_text("Copy, UNVERIFIED")
    assert "You can remove the card" not in pages.read_text()


def test_report_has_each_card_of_the_selected_account_once(client, open_pages, card, tmp_path):
    team_account = client.run_command("team", "create", "Crew")["account"]
    client.run_command("wallet", "transfer", team_account, 10**6, "--reference", "funding")
    pages = open_pages(client.home)
    save_card(client, write_clips(tmp_path / "PRIVATE", "a.mov"))
    amounts = [save_card(client, card, "--team", "Crew")["paid_amount"] for _ in range(2)]
    pages.find_visible("//*[@id = 'team-selector']").send_keys(Keys.DOWN)
    pages.wait_until(
        lambda browser: browser.find_element(By.ID, "team-account-id").get_property("textContent")
    )
    pages.press_button("Report")
    pages.wait_for_text("1 of 1 card verified")
    assert "saved with larkspur put" in pages.wait_for_text("queue for team Crew").text
    assert f" {sum(amounts):,} units " in pages.read_text()
    assert "PRIVATE" not in pages.read_text()
