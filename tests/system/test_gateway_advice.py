"""What the gateway's pages say, in Chromium, about pasted text and during an outage."""

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from harness.devnet import run_devnet
from harness.footage import MIB, write_random_file, write_video
from harness.gateway import run_tool, serve_source


@pytest.fixture(scope="module")
def card(tmp_path_factory):
    root = tmp_path_factory.mktemp("advice") / "CARD"
    write_random_file(root / "CLIPS/A000.raw", 2 * MIB)
    clip = write_video(root.parent / "clip.mov", 1)
    run_tool("ffmpeg", "-i", clip, "-s", "320x180", root / "CLIPS/A001.mp4")
    run_tool("ffmpeg", "-f", "lavfi", "-i", "sine=duration=1", root / "CLIPS/sound.mp4")
    for name in ("note.txt", "twin", "twin "):
        (root / name).write_text(f"[{name}]")
    (root / "FRAMES").mkdir()
    for index in range(6000):
        (root / f"FRAMES/{index:0100}.txt").write_text(str(index))
    return root


@pytest.fixture(scope="module")
def site(devnet, card):
    with serve_source(devnet.client, card) as served:
        yield served


@pytest.fixture(scope="module")
def offline_site(card, tmp_path_factory):
    with (
        run_devnet(tmp_path_factory.mktemp("outage") / "network", 5) as network,
        serve_source(network.client, card, "--retry-for", 0) as served,
    ):
        for path in ("/CLIPS/", f"/FRAMES/{0:0100}.txt"):
            assert served.send_request(path, "HEAD")[0] == 200
        network.run_command("down")
        yield served


def wait_for_text(browser, text):
    WebDriverWait(browser, 90).until(
        lambda page: text in page.execute_script("return document.body?.innerText ?? ''")
    )


def paste_link(browser, site, text):
    browser.get(f"http://{site.address}/")
    browser.find_element(By.NAME, "link").send_keys(text + "\n")


@pytest.mark.parametrize("pattern", ["{1}/note.txt ", "{1}/note.txt\u00a0", "{0}/{1}/note.txt"])
def test_pasted_address_opens(site, browser, pattern):
    paste_link(browser, site, pattern.format(site.address, site.link))
    wait_for_text(browser, "[note.txt]")


def test_final_space_of_an_existing_name_is_kept(site):
    url = f"http://{site.address}/?link={site.link}/twin+"
    assert run_tool("curl", "--location", url) == b"[twin ]"


def test_link_of_a_later_version_asks_for_an_upgrade(site, browser):
    paste_link(browser, site, "lark9" + site.link[5:])
    wait_for_text(browser, "needs a newer version")


def test_clip_with_sound_alone_keeps_its_player(site, browser):
    browser.get(site.get_url("CLIPS/sound.mp4"))
    wait_for_text(browser, "has no picture")
    assert browser.find_element(By.ID, "player").get_property("duration") > 0
    assert "cannot play" not in browser.find_element(By.TAG_NAME, "main").text


def test_partly_cached_listing_is_an_error(offline_site, browser):
    browser.get(offline_site.get_url("FRAMES/"))
    wait_for_text(browser, "unavailable at the moment")
    wait_for_text(browser, "another network")


def test_player_reports_an_outage(offline_site, browser):
    browser.get(offline_site.get_url("CLIPS/"))
    browser.find_element(By.LINK_TEXT, "A001.mp4").click()
    wait_for_text(browser, "unavailable at the moment")
    assert not browser.find_element(By.ID, "unplayable").is_displayed()


def test_zip_download_reports_an_outage(offline_site, browser):
    browser.get(offline_site.get_url("CLIPS/"))
    browser.find_element(By.LINK_TEXT, "Download as ZIP").click()
    wait_for_text(browser, "unavailable at the moment")
