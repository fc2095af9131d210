"""What the gateway's pages say, in Chromium, about pasted text and during an outage."""

import time

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from harness.devnet import run_devnet
from harness.footage import MIB, write_random_file, write_video
from harness.gateway import run_tool, serve_source

RETRY_S = 10


@pytest.fixture(scope="module")
def card(tmp_path_factory):
    root = tmp_path_factory.mktemp("advice") / "CARD"
    write_random_file(root / "CLIPS/A000.raw", 2 * MIB)
    clip = write_video(root.parent / "clip.mov", 1)
    run_tool("ffmpeg", "-i", clip, "-s", "320x180", root / "CLIPS/A001.mp4")
    run_tool("ffmpeg", "-f", "lavfi", "-i", "sine=duration=1", root / "CLIPS/sound.mp4")
    (root / "CLIPS/empty.mov").touch()
    clip_bytes = (root / "CLIPS/A001.mp4").read_bytes()
    (root / "CLIPS/half.mp4").write_bytes(clip_bytes[: len(clip_bytes) // 2])
    (root / "CLIPS/no-index.mp4").write_bytes(clip_bytes[: clip_bytes.rindex(b"moov") - 4])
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


@pytest.mark.parametrize(
    ("name", "advice"),
    [("empty.mov", "is empty"), ("half.mp4", "is incomplete"), ("no-index.mp4", "is incomplete")],
)
def test_player_names_a_defect_of_the_clip(site, browser, name, advice):
    browser.get(site.get_url(f"CLIPS/{name}"))
    wait_for_text(browser, advice)
    assert "cannot play" not in browser.find_element(By.TAG_NAME, "main").text


@pytest.mark.parametrize(("method", "expected_status"), [("PROPFIND", 404), ("PUT", 405)])
def test_webdav_error_is_one_line_of_text(site, method, expected_status):
    status, headers, body = site.send_request("/absent", method)
    assert status == expected_status
    assert headers["Content-Type"].startswith("text/plain")
    assert 10 < len(body) < 200
    assert body.count(b"\n") == 1


@pytest.fixture(scope="module")
def retrying_site(tmp_path_factory):
    """A gateway that has cached only the start of a long clip and its listing."""
    directory = tmp_path_factory.mktemp("retrying")
    root = directory / "CARD"
    write_random_file(root / "unread.mov", 2 * MIB)
    noise = "nullsrc=size=640x360:duration=12,noise=alls=100:allf=t"
    options = ("-preset", "ultrafast", "-b:v", "40M", "-g", "12", "-movflags", "faststart")
    run_tool("ffmpeg", "-f", "lavfi", "-i", noise, *options, root / "long.mp4")
    with (
        run_devnet(directory / "network", 5) as network,
        serve_source(network.client, root, "--retry-for", RETRY_S) as served,
    ):
        assert served.send_request("/long.mp4", Range="bytes=0-1000")[0] == 206
        network.run_command("down")
        yield served


def test_player_announces_the_wait_and_waits_once(retrying_site, browser):
    start_time = time.monotonic()
    browser.execute_script("location = arguments[0]", retrying_site.get_url("unread.mov"))
    wait_for_text(browser, "Waiting for the storage nodes")
    wait_for_text(browser, "unavailable at the moment")
    assert time.monotonic() - start_time < 2 * RETRY_S


@pytest.mark.slow
def test_player_names_an_outage_during_playback(retrying_site, browser):
    browser.get(retrying_site.get_url("long.mp4"))
    player = browser.find_element(By.ID, "player")
    WebDriverWait(browser, 30).until(lambda _: player.get_property("readyState") > 0)
    browser.execute_script("arguments[0].currentTime = 10", player)
    wait_for_text(browser, "Waiting for the storage nodes")
    wait_for_text(browser, "larkspur doctor")


def test_navigation_gets_an_interim_page(retrying_site, site):
    url = f"http://{retrying_site.address}/{site.link}"
    response = run_tool("curl", "--include", "-H", "Accept: application/xhtml+xml", url)
    assert b"Refresh: 0; url=?wait" in response
    assert b"Waiting for the storage nodes" in response
