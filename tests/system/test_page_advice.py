"""The pages say why something stands still or is refused, and what the user can do."""

import os
import re
import signal
import subprocess
from contextlib import ExitStack

import pytest
from selenium.webdriver import Keys

from harness.fault_network import BALANCE, start_network
from harness.footage import MIB, write_clips, write_random_file
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon


@pytest.fixture
def network(tmp_path):
    with ExitStack() as stack:
        yield start_network(stack, tmp_path, 3, group_size=3, standby_count=0)


def test_job_without_funds_asks_for_a_deposit(devnet, open_pages, tmp_path):
    client = devnet.create_client(tmp_path / "home", balance=1)
    pages = open_pages(client.home)
    add_job(client, write_random_file(tmp_path / "clip.mov", 30 * MIB), "--verify")
    notice = pages.wait_for_text("deposit is needed").text
    assert client.run_command("wallet", "balance")["payment_code"] in notice
    assert "--dry-run" not in notice
    devnet.run_ledger_command("deposit", client.get_account(), 10**9, "--reference", "pages")
    pages.wait_for_text("SAFE TO ERASE")


def test_job_whose_funds_end_midway_names_the_currency(open_pages, tmp_path):
    with ExitStack() as stack:
        network = start_network(stack, tmp_path, 3, group_size=3, standby_count=0, currency="EUR")
        client = network.create_client("client", BALANCE)
        other_account = network.create_client("other").get_account()
        pages = open_pages(client.home)
        pages.api.call_method("set-bwlimit", bwlimit="100K")
        job_id = add_job(client, write_random_file(tmp_path / "clip.mov", 200 * MIB))
        wait_until(lambda: list_jobs(client)[job_id]["paid_amount"] > 0, 60, "a payment", 0.1)

        def transfer_balance():
            arguments = (other_account, client.get_balance(), "--reference", "all")
            return client.try_command("wallet", "transfer", *arguments).exit_status == 0

        wait_until(transfer_balance, 60, "the account is empty")
        pages.api.call_method("set-bwlimit", bwlimit="off")
        notice = pages.wait_for_text("deposit is needed").text
        assert "the balance is EUR 0" in notice
        assert "the job then continues" in notice


@pytest.mark.parametrize("gains_clip", [True, False])
def test_changed_card_and_cancelled_job_say_what_to_do(client, open_pages, tmp_path, gains_clip):
    card = write_clips(tmp_path / "A001", "a.mov", "b.mov")
    add_job(client, card, "--verify")
    if gains_clip:
        write_clips(card, "c.mov")
    else:
        (card / "b.mov").unlink()
    pages = open_pages(client.home)
    pages.wait_for_text("cancel the job and add the card again")
    pages.press_button("Cancel")
    pages.accept_alert()
    pages.wait_for_text("no upload follows until you add the card again")


def test_job_without_its_card_says_what_to_do(client, open_pages, tmp_path):
    card = write_clips(tmp_path / "A001", "a.mov")
    add_job(client, card, "--verify")
    card.rename(tmp_path / "shelf")
    pages = open_pages(client.home)
    pages.wait_for_text("Connect the card or drive")
    assert b"Connect the card" in subprocess.check_output(client.build_command("queue", "list"))
    (tmp_path / "shelf").rename(card)
    pages.wait_for_text("SAFE TO ERASE")


def test_kit_in_the_home_is_refused_without_an_option(client, open_pages):
    pages = open_pages(client.home)
    pages.press_button("Account")
    pages.press_button("Save another copy")
    pages.type_text("path", f"{client.home}{Keys.ENTER}", "dialog")
    pages.accept_alert()
    pages.wait_for_text("is not a file outside the home")
    assert "--kit-copy" not in pages.read_text()


def test_resumed_upload_shows_the_rate_of_its_link(client, open_pages, tmp_path):
    clip = write_random_file(tmp_path / "clip.mov", 20 * MIB)
    client.run_command("put", clip)
    with clip.open("ab") as file:
        file.write(os.urandom(20 * MIB))
    pages = open_pages(client.home)
    pages.api.call_method("set-bwlimit", bwlimit="1M")
    add_job(client, clip)
    rate = pages.wait_until(lambda _: re.search(r"([\d.]+) (Mi|Gi|Ki|)B/s", pages.read_text()))
    assert rate[2] in ("", "Ki") or (rate[2] == "Mi" and float(rate[1]) < 3)


def test_failed_job_stays_on_the_page(client, open_pages, tmp_path):
    add_job(client, write_clips(tmp_path / "A001", "a.mov"), "--max-total", 1)
    pages = open_pages(client.home)
    pages.wait_for_text("FAILED")
    clips = [write_random_file(tmp_path / f"{index}.wav") for index in range(51)]
    client.run_command("queue", "add", *clips)
    wait_until(lambda: list_jobs(client)["52"]["state"] == "saved", 300, "the last job is saved")
    pages.wait_for_text("50.wav")
    pages.wait_for_text("FAILED")


def test_impossible_copy_is_refused_at_the_first_click(client, open_pages, tmp_path):
    card = write_clips(tmp_path / "A001", "CLIPS/a.mov")
    pages = open_pages(client.home)
    pages.choose_path("Choose a folder", card)
    pages.wait_for_text("Saving them costs about")
    pages.choose_path("Add a local copy", card / "CLIPS")
    pages.find_visible("//summary").click()
    pages.type_text("exclude", "*.lrv", "dialog")
    pages.find_visible("//*[@id = 'start-job']").click()
    pages.wait_for_text("would overlap")
    (tmp_path / "ssd").mkdir()
    for directories in ([tmp_path], [tmp_path / "ssd"] * 2):
        pages.press_button("Remove", "Copy to")
        for directory in directories:
            pages.choose_path("Add a local copy", directory)
        pages.press_button("Start")
        pages.wait_for_text(f"copy '{directories[0] / 'A001'}' would overlap")
        options = [word for directory in directories for word in ("--copy-to", directory)]
        assert client.try_command("queue", "add", card, *options).exit_status == 2
    assert list_jobs(client) == {}


def test_dead_daemon_shows_no_progress(client, open_pages, tmp_path):
    for index in range(6):
        add_job(client, write_random_file(tmp_path / f"{index}.mov", 10 * MIB))
    with run_client_daemon(client, "--bwlimit", "100K") as daemon:
        pages = open_pages(client.home)
        pages.wait_for_text("RUNNING")
        pages.browser.execute_script("scrollTo(0, document.body.scrollHeight)")
        daemon.send_signal(signal.SIGKILL)
        notice = pages.wait_for_text("has lost its connection")
    assert (
        pages.browser.execute_script("return arguments[0].getBoundingClientRect().top", notice) >= 0
    )
    assert "RUNNING" not in pages.read_text()
    assert "Mbit/s" not in pages.read_text()


def test_set_up_reports_its_errors(network, open_pages, tmp_path):
    pages = open_pages(tmp_path / "home")
    (tmp_path / "letter.txt").write_text("Dear colleague")
    pages.choose_path("Choose network.json", tmp_path / "letter.txt")
    pages.wait_for_text("this is not a network file")
    network.ledgers[0].kill()
    pages.choose_path("Choose network.json", network.network_file)
    pages.wait_for_text("Save your recovery kit")
    pages.wait_for_text("The set-up did not finish")
    network.ledgers[0].start()
    pages.wait_until(lambda _: "The set-up did not finish" not in pages.read_text())


def test_message_keeps_the_case_of_a_path(client, open_pages, tmp_path):
    pages = open_pages(client.home)
    pages.choose_path("Choose a folder", write_clips(tmp_path / "A001", "a.mov", size=0))
    notice = pages.wait_for_text("has no data to save")
    script = "return getComputedStyle(arguments[0], '::first-letter').textTransform"
    assert pages.browser.execute_script(script, notice) == "none"
    assert notice.text.startswith(f"'{tmp_path}")


def test_outage_of_all_nodes_is_named(network, open_pages, tmp_path):
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_clips(tmp_path / "A001", "take.mov"), "--into", "Film")
    pages = open_pages(client.home)
    pages.api.call_method("set-bwlimit", bwlimit="1M")
    job_id = add_job(client, write_random_file(tmp_path / "clip.mov", 100 * MIB))
    wait_until(lambda: list_jobs(client)[job_id]["paid_amount"] > 0, 60, "a payment", 0.1)
    network.stop_nodes()
    pages.wait_for_text("WAITING")
    pages.wait_for_text("ask your collective")
    pages.press_button("Projects")
    pages.press_button("Film", "Film")
    pages.wait_for_text("Loading")
    pages.wait_for_text("The nodes do not answer")
    pages.type_text("text", f"take{Keys.ENTER}")
    pages.wait_for_text("This list is incomplete")
