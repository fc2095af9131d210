"""The pages' verdicts follow the cards, their copies and their projects."""

import shutil

import pytest
from selenium.webdriver import Keys
from selenium.webdriver.common.by import By

from harness.footage import MIB, write_clips, write_random_file
from harness.upload_queue import add_job, list_jobs, wait_for_state

CHECK_LABEL = "Is this the card in the reader?"


@pytest.fixture
def card(tmp_path):
    return write_clips(tmp_path / "G002", "CLIPS/a.mov", "CLIPS/b.mov", "CLIPS/c.mov", "index.xml")


def save_card(client, card, *options):
    return wait_for_state(client, add_job(client, card, "--verify", *options), "saved")


def test_verdict_follows_a_move_and_a_removal(client, open_pages, card):
    pages = open_pages(client.home)
    job_id = save_card(client, card, "--into", "Doc/Day02")["job_id"]
    pages.wait_for_text("SAFE TO ERASE")
    client.run_command("mv", "Doc/Day02", "Doc/Day05")
    pages.wait_for_text("Doc/Day05/G002")
    pages.press_button("Projects")
    pages.press_button("Doc", "Doc")
    pages.press_button("Edit", "Day05")
    pages.press_button("Remove")
    pages.wait_for_text("Nothing here")
    assert (
        "DO NOT ERASE" in pages.api.call_method("check-card", job_id=job_id)[1]["error"]["message"]
    )
    for page, expected_text in [("Cards", "REMOVED"), ("Report", "0 of 1 card safe to erase")]:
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
    pages.wait_for_text("DO NOT ERASE")
    assert "SAFE TO ERASE" not in pages.read_text()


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
    pages.wait_for_text("0 of 1 card safe to erase")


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
    pages.wait_for_text("Verified copy")
    shutil.rmtree(tmp_path / "ssd/A001")
    pages.wait_for_text("UNVERIFIED copy")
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
    pages.wait_for_text("1 of 1 card safe to erase")
    assert "saved with larkspur put" in pages.wait_for_text("queue for team Crew").text
    assert f" {sum(amounts):,} units " in pages.read_text()
    assert "PRIVATE" not in pages.read_text()
