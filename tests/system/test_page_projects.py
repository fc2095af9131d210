"""The pages act on what they show, and only once."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from selenium.webdriver import ActionChains, Keys

from harness.cards import list_matching_paths
from harness.footage import write_clips


@pytest.fixture
def pages(client, open_pages, tmp_path):
    """Shows the project Film, with Day01/A001 and Day02/A002."""
    for number in ("1", "2"):
        card = write_clips(tmp_path / f"A00{number}", "clip.mov")
        client.run_command("put", card, "--into", f"Film/Day0{number}")
    pages = open_pages(client.home)
    pages.press_button("Projects")
    pages.press_button("Film", "Film")
    pages.wait_for_text("Day02")
    return pages


def list_paths(client):
    return [entry["path"] for entry in client.run_command("find", "*.mov")["entries"]]


def test_fetch_has_a_card_that_was_added_meanwhile(client, pages, tmp_path):
    client.run_command("put", write_clips(tmp_path / "A003", "clip.mov"), "--into", "Film/Day02")
    (tmp_path / "output").mkdir()
    pages.choose_path("Fetch", tmp_path / "output", "Day02")
    pages.wait_for_text("FETCHED")
    assert (tmp_path / "output/Day02/A003/clip.mov").exists()


def test_removal_takes_no_card_that_was_added_meanwhile(client, pages, tmp_path):
    client.run_command("put", write_clips(tmp_path / "A003", "clip.mov"), "--into", "Film/Day02")
    pages.press_button("Edit", "Day02")
    pages.press_button("Remove")
    pages.wait_for_text("has changed since this page showed it")
    assert "Day02/A003/clip.mov" in list_paths(client)


def test_rename_to_an_existing_folder_is_refused(client, pages):
    pages.press_button("Edit", "Day02")
    pages.type_text("path", f"Day01{Keys.ENTER}", "dialog")
    pages.wait_for_text("to move this into it, type")
    pages.type_text("path", f"Day01/{Keys.ENTER}", "dialog")
    pages.wait_until(lambda _: "Day01/Day02/A002/clip.mov" in list_paths(client))


def test_double_click_undoes_one_edit(client, pages):
    client.run_command("rm", "Film/Day01")
    link = client.run_command("rm", "Film/Day02")["link"]
    pages.press_button("Film")
    button = pages.find_visible("//*[@id = 'undo-edit']")
    ActionChains(pages.browser).double_click(button).perform()
    assert pages.accept_alert() == "Undo the removal of 'Day02'?"
    pages.wait_for_text("Undone: the removal of 'Day02'")
    assert "already undone" in pages.api.call_method("undo-edit", link=link)[1]["error"]["message"]
    assert list_paths(client) == ["Day02/A002/clip.mov"]


def test_undo_keeps_card_apart_from_later_one_and_names_it(client, pages, tmp_path):
    client.run_command("rm", "Film/Day02/A002")
    card = write_clips(tmp_path / "later/A002", "other.mov")
    client.run_command("put", card, "--into", "Film/Day02")
    pages.press_button("Film")
    pages.find_visible("//*[@id = 'undo-edit']").click()
    pages.accept_alert()
    pages.wait_for_text("it is now 'Day02/A002 (2)'")
    assert {"Day02/A002/other.mov", "Day02/A002 (2)/clip.mov"} <= set(list_paths(client))


def test_concurrent_requests_undo_one_edit(client, pages):
    client.run_command("rm", "Film/Day01")
    link = client.run_command("rm", "Film/Day02")["link"]
    with ThreadPoolExecutor() as executor:
        calls = [executor.submit(pages.api.call_method, "undo-edit", link=link) for _ in range(3)]
    assert [call.result()[0] for call in calls].count(200) == 1
    assert list_paths(client) == ["Day02/A002/clip.mov"]


def test_search_takes_brackets_as_text(client, pages, tmp_path):
    card = write_clips(tmp_path / "B001", "Interview [final].mov", "Interview f.mov")
    client.run_command("put", card)
    pages.type_text("text", f"Interview [final].mov{Keys.ENTER}")
    pages.wait_for_text("B001/Interview [final].mov")
    assert "Interview f.mov" not in pages.read_text()


def test_search_takes_a_backslash_as_text(client, pages, tmp_path):
    client.run_command("put", write_clips(tmp_path / "B001", "a\\b.mov", "ab.mov"))
    pages.type_text("text", f"a\\b.mov{Keys.ENTER}")
    pages.wait_for_text("B001/a")
    assert "a\\b.mov" in pages.read_text()
    assert "ab.mov" not in pages.read_text()


def test_statement_tells_an_edit_from_a_card(client, pages):
    client.run_command("rm", "Film/Day01/A001")
    pages.press_button("Statement")
    pages.wait_for_text("(edit) Day01/A001")


def test_fetch_into_an_existing_folder_names_no_option(pages, tmp_path):
    write_clips(tmp_path / "output/Day02", "other.mov")
    pages.choose_path("Fetch", tmp_path / "output", "Day02")
    pages.wait_for_text("choose another folder")
    assert "--update" not in pages.read_text()


def test_member_form_neither_demotes_nor_grants_an_unlimited_budget(
    devnet, client, open_pages, tmp_path
):
    account = devnet.create_client(tmp_path / "member").get_account()
    pages = open_pages(client.home)
    pages.press_button("Teams")
    pages.type_text("name", f"Crew{Keys.ENTER}")
    pages.wait_for_text("no limit")
    pages.type_text("account", f"{account}{Keys.TAB}writer{Keys.TAB}{Keys.ENTER}")
    pages.wait_for_text("type a budget")
    pages.type_text("budget", f"500{Keys.ENTER}")
    pages.wait_for_text("budget 500")
    pages.type_text("account", f"{account}{Keys.TAB}{Keys.TAB}700{Keys.ENTER}")
    pages.wait_for_text("budget 700")
    assert client.run_command("team", "list", "Crew")["members"][1]["role"] == "writer"


def test_removed_member_sees_no_old_members(devnet, client, open_pages, tmp_path):
    member = devnet.create_client(tmp_path / "member")
    team_account = client.run_command("team", "create", "Crew")["account"]
    client.run_command("team", "add", "Crew", member.get_account(), "--role", "writer")
    pages = open_pages(member.home)
    pages.press_button("Teams")
    pages.type_text("account", f"{team_account}{Keys.ENTER}")
    pages.wait_for_text("spent 0")
    client.run_command("team", "remove", "Crew", member.get_account())
    pages.press_button("Account")
    pages.press_button("Teams")
    pages.wait_for_text("no longer a member")
    assert "spent 0" not in pages.read_text()


def test_removal_follows_project_whose_first_link_is_listed_again(client, open_pages, tmp_path):
    source = write_clips(tmp_path / "Day03", "A001.mov", "A002.mov")
    client.run_command("put", source)
    pages = open_pages(client.home)
    pages.press_button("Projects")
    pages.press_button("Day03", "Day03")
    pages.press_button("Edit", "A001.mov")
    client.run_command("put", write_clips(tmp_path / "B001", "B001.mov"), "--into", "Day03")
    client.run_command("put", source, "--name", "Original")
    pages.press_button("Remove")
    pages.wait_for_text("B001")
    assert list_matching_paths(client, "A001.mov") == ["Original/A001.mov"]
