"""The daemon's pages in a browser."""

import os
import subprocess

import pytest
from selenium.webdriver import Keys
from selenium.webdriver.support import expected_conditions

from harness.footage import MIB, describe_tree, write_clips
from harness.programs import IS_WINDOWS_CLIENT

MARKUP_NAME = "<img src=x onerror=alert(1)> 100%+.txt"
# No file on Windows can have the other two names.
FILE_NAMES = (
    ("&lt;img&gt; 100%+.txt", "café.xml")
    if IS_WINDOWS_CLIENT
    else (MARKUP_NAME, os.fsdecode(b"caf\xe9.xml"))
)


def set_up_account(pages, devnet, kit_directory):
    pages.choose_path("Choose network.json", devnet.network_file)
    pages.wait_for_text("Save your recovery kit")
    assert pages.api.call_method("add-job", path=kit_directory)[0] == 403
    pages.press_button("Choose where to save it")
    pages.type_text("path", f"{kit_directory}{Keys.ENTER}", "dialog")
    alert = pages.wait_until(expected_conditions.alert_is_present())
    assert "same drive" in alert.text
    alert.accept()
    payment_code = pages.find_visible("//*[@id = 'payment-code']").text
    assert payment_code == pages.client.run_command("wallet", "balance")["payment_code"]
    account = pages.find_visible("//*[@id = 'account-id']").text
    devnet.run_ledger_command("deposit", account, 10**9, "--reference", account)
    pages.check_width()


def offload_card(pages, card, copy_directory):
    pages.press_button("Cards")
    pages.choose_path("Choose a folder", card)
    pages.wait_for_text("Saving them costs about")
    pages.type_text("into", "Film/Day03", "dialog")
    pages.choose_path("Add a local copy", copy_directory)
    assert pages.client.get_balance() == 10**9
    pages.press_button("Start")
    pages.wait_for_text("SAFE TO ERASE")
    pages.wait_for_text("the network had the 4 files")
    pages.check_width()
    card.rename(card.with_name("removed"))
    write_clips(card, "CLIPS/A001.mov")
    pages.press_button("Check before erasing")
    pages.wait_for_text("Do not erase it: at ")
    card.rename(card.with_name("other"))
    card.with_name("removed").rename(card)
    pages.press_button("Check before erasing")
    pages.wait_for_text("SAFE TO ERASE")
    pages.press_button("Report")
    pages.wait_for_text("1 of 1 card verified")
    pages.check_width()


def play_and_share_clip(pages, card):
    pages.type_text("text", f"TAKE{Keys.ENTER}")
    pages.press_button("Share", "take.webm")
    link = pages.find_visible("//*[@id = 'share-link']").get_attribute("value")
    pages.client.run_command("get", link, card.with_name("shared.webm"))
    assert card.with_name("shared.webm").read_bytes() == (card / "take.webm").read_bytes()
    pages.press_button("Close")
    pages.press_button("Play", "take.webm")
    pages.wait_until(expected_conditions.number_of_windows_to_be(2))
    main_window, player_window = pages.browser.window_handles
    pages.browser.switch_to.window(player_window)
    assert pages.browser.current_url.split("/")[2] != pages.api.url.split("/")[2]
    script = "return document.querySelector('video')?.videoWidth"
    assert pages.wait_until(lambda browser: browser.execute_script(script)) == 64
    pages.browser.close()
    pages.browser.switch_to.window(main_window)


def edit_project(pages):
    pages.press_button("All uploads")
    pages.press_button("Film", "Film")
    pages.press_button("Edit", "Day03")
    pages.type_text("path", f"Day04{Keys.ENTER}", "dialog")
    pages.press_button("Edit", "Day04")
    pages.wait_for_text("earlier links still reach it")
    pages.check_width()
    pages.press_button("Remove")
    pages.wait_for_text("Nothing here")
    pages.press_button("Undo the last move or removal")
    pages.accept_alert()
    pages.press_button("Day04", "Day04")
    pages.press_button("CARD A", "CARD A")


def test_card_goes_from_an_empty_home_to_safe_to_erase_and_back(devnet, open_pages, tmp_path):
    names = ("CLIPS/A001.mov", *FILE_NAMES)
    card = write_clips(tmp_path / "CARD A", *names, size=2 * MIB)
    source = ["-f", "lavfi", "-i", "testsrc2=size=64x48:duration=1"]
    subprocess.run(["ffmpeg", "-nostdin", "-v", "error", *source, card / "take.webm"], check=True)
    for name in ("stick", "drive", "output"):
        (tmp_path / name).mkdir()
    pages = open_pages(tmp_path / "home")
    set_up_account(pages, devnet, tmp_path / "stick")
    offload_card(pages, card, tmp_path / "drive")
    assert describe_tree(tmp_path / "drive/CARD A/CLIPS") == describe_tree(card / "CLIPS")

    pages = open_pages(tmp_path / "recovered")
    pages.choose_path("Choose a recovery kit", next((tmp_path / "stick").iterdir()))
    pages.press_button("Projects")
    for name in ("Film", "Day03"):
        pages.press_button(name, name)
    pages.choose_path("Fetch", tmp_path / "output", "CARD A")
    pages.wait_for_text("FETCHED")
    assert describe_tree(tmp_path / "output/CARD A") == describe_tree(card)
    pages.press_button("CARD A", "CARD A")
    pages.wait_for_text(FILE_NAMES[0])
    pages.check_width()
    play_and_share_clip(pages, card)
    edit_project(pages)

    pages.client.run_command("daemon", "stop")
    pages.wait_for_text("has lost its connection")


def test_team_is_created_funded_and_used_in_pages(devnet, client, open_pages, tmp_path):
    member_account = devnet.create_client(tmp_path / "member").get_account()
    pages = open_pages(client.home)
    pages.press_button("Teams")
    pages.type_text("name", f"{MARKUP_NAME}{Keys.ENTER}")
    pages.wait_for_text("no limit")
    pages.type_text("account", f"{member_account}{Keys.TAB}writer{Keys.TAB}5000{Keys.ENTER}")
    pages.wait_for_text("budget 5")
    pages.check_width()
    team = client.run_command("team", "list", MARKUP_NAME)
    assert team["members"][1]["budget"] == 5000
    client.run_command("wallet", "transfer", team["account"], 10**6, "--reference", "funding")

    pages.press_button("Cards")
    pages.choose_path("Choose a folder", write_clips(tmp_path / "A001", "clip.mov"))
    pages.wait_for_text("Saving them costs about")
    pages.press_button("Start")
    pages.wait_for_text("the network had the 1 file")
    assert client.get_balance() == 10**9 - 10**6
    pages.press_button("Account")
    pages.wait_for_text(team["payment_code"])
    pages.type_text("account", f"{member_account}{Keys.TAB}70{Keys.TAB}<b>fee{Keys.ENTER}")
    pages.wait_until(expected_conditions.alert_is_present()).accept()
    pages.wait_for_text("Sent 70")
    pages.press_button("Statement")
    pages.wait_for_text("<b>fee")
    pages.find_visible("//td[. = 'A001']")
    pages.check_width()
    pages.press_button("Teams")
    pages.press_button("Remove", member_account)
    pages.wait_until(expected_conditions.alert_is_present()).accept()
    pages.wait_until(lambda browser: member_account not in browser.page_source)
    assert len(client.run_command("team", "list", MARKUP_NAME)["members"]) == 1


@pytest.mark.parametrize(
    ("role_options", "expected_warning"),
    [(("writer", "--budget", 1), "of your budget is left"), (("reader",), "needs the role writer")],
)
def test_member_is_warned_of_an_upload_that_would_fail(
    devnet, client, open_pages, tmp_path, role_options, expected_warning
):
    member = devnet.create_client(tmp_path / "member")
    team_account = client.run_command("team", "create", "Film")["account"]
    client.run_command("team", "add", "Film", member.get_account(), "--role", *role_options)
    pages = open_pages(member.home)
    pages.press_button("Teams")
    pages.type_text("account", f"{team_account}{Keys.ENTER}")
    pages.find_visible("//*[@id = 'members']/li")
    pages.press_button("Cards")
    pages.choose_path("Choose a folder", write_clips(tmp_path / "A001", "clip.mov"))
    pages.wait_for_text("Save A001 for team Film")
    pages.wait_for_text(expected_warning)
    client.run_command("team", "remove", "Film", member.get_account())
    pages.browser.refresh()
    pages.wait_for_text("no longer a member of team Film")
