"""The gateway, with the programs that editors use."""

import http.client
import os
import socket
import time
from contextlib import closing

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from harness.devnet import run_devnet
from harness.footage import MIB, write_random_file, write_video
from harness.gateway import run_tool, serve_source

UNUSUAL_NAME = "take 1+2 #3?%41 <i>夕日&.txt"
SCRIPT = "<script>document.title = 'executed'</script>"


@pytest.fixture(scope="module")
def site(devnet, tmp_path_factory):
    root = tmp_path_factory.mktemp("gateway") / "CARD"
    (root / "notes").mkdir(parents=True)
    write_video(root / "clip.mov", 4)
    run_tool("ffmpeg", "-i", root / "clip.mov", "-s", "320x180", "-an", root / "proxy.mp4")
    run_tool("ffmpeg", "-i", root / "proxy.mp4", "-c", "copy", root / "notes/H264.MOV")
    (root / "notes" / UNUSUAL_NAME).write_text("good take")
    (root / "notes/page.html").write_text(SCRIPT)
    (root / "notes/empty").touch()
    os.utime(root / "notes/empty", (0, time.time() + 10**6))
    with serve_source(devnet.client, root) as served:
        yield served


@pytest.fixture(scope="module", autouse=True)
def paused_response(site):
    """A response that nobody reads while the other tests run, and the start of that pause."""
    with closing(http.client.HTTPConnection(site.address, timeout=60)) as connection:
        connection.request("GET", f"/{site.link}/clip.mov")
        yield connection.getresponse(), time.monotonic()


def test_ranges_and_validators(site):
    content = (site.root / "clip.mov").read_bytes()
    status, headers, body = site.send_request("/clip.mov", "HEAD")
    assert (status, int(headers["Content-Length"]), body) == (200, len(content), b"")
    assert headers["Date"].endswith(" GMT")
    tag = headers["ETag"]

    status, headers, body = site.send_request("/clip.mov", Range="bytes=1048570-1048579")
    assert (status, body) == (206, content[1048570:1048580])
    assert headers["Content-Range"] == f"bytes 1048570-1048579/{len(content)}"
    assert site.send_request("/clip.mov", Range="bytes=-5", If_Range=tag)[2] == content[-5:]
    assert site.send_request("/clip.mov", Range="bytes=-5", If_Range='"other"')[2] == content
    assert site.send_request("/clip.mov", Range=f"bytes={len(content)}-")[0] == 416
    assert site.send_request("/clip.mov", If_None_Match=tag)[0] == 304
    assert site.send_request("/proxy.mp4", If_None_Match=tag)[0] == 200


def test_preconditions(site):
    def get_status(**headers):
        return site.send_request("/notes/page.html", **headers)[0]

    headers = site.send_request("/notes/page.html")[1]
    tag, date, old_date = headers["ETag"], headers["Last-Modified"], "Sun Nov  6 08:49:37 1994"
    assert get_status(If_Match=f'"other", {tag}', If_Unmodified_Since=old_date) == 200
    assert get_status(If_Match=f"W/{tag}", Range="bytes=1-") == 412
    assert get_status(If_Unmodified_Since=old_date) == 412
    assert get_status(If_Unmodified_Since=date, Range="bytes=1-") == 206
    assert get_status(If_Modified_Since=date) == 304
    assert get_status(If_Modified_Since=old_date) == get_status(If_Modified_Since="never") == 200
    assert get_status(If_None_Match='"other"', If_Modified_Since=date) == 200
    # Names that differ in case are two lines of one header.
    assert get_status(If_None_Match='"other"', if_none_match=f"W/{tag}") == 304


def test_last_modified_is_never_in_the_future(site):
    status, headers, _ = site.send_request("/notes/empty")
    assert (status, headers["Last-Modified"]) == (200, None)
    assert site.send_request("/notes/empty", If_Unmodified_Since=headers["Date"])[0] == 200


def test_whole_url_as_target_names_the_host(site):
    with closing(http.client.HTTPConnection(site.address, timeout=60)) as connection:
        connection.request("GET", site.get_url("notes/page.html"), headers={"Host": "ignored.test"})
        assert connection.getresponse().read() == SCRIPT.encode()


def test_bad_requests_have_status_codes(site):
    assert site.send_request("")[0] == 301
    assert site.send_request("x/")[0] == 400
    assert site.send_request("/%zz")[0] == 400
    assert site.send_request("/", Host="rebound.example")[0] == 403
    assert site.send_request("/", Host="localhost", host="localhost")[0] == 400
    assert site.send_request("/absent")[0] == 404
    assert site.send_request("/notes/../clip.mov")[0] == 404
    assert site.send_request("/clip.mov", "DELETE")[0] == 405
    assert site.send_request("/notes/empty")[::2] == (200, b"")


def test_ffprobe_and_ffmpeg_seek(site):
    sources = (site.get_url("clip.mov"), site.root / "clip.mov")
    remote, local = (run_tool("ffprobe", "-show_streams", source) for source in sources)
    assert remote == local
    assert b"codec_name=prores" in remote
    for position in ("3.5", "1"):
        remote, local = (
            run_tool("ffmpeg", "-ss", position, "-i", source, "-t", "0.2", "-f", "framemd5", "-")
            for source in sources
        )
        assert remote == local


def test_curl_resumes(site, tmp_path):
    content = (site.root / "clip.mov").read_bytes()
    (tmp_path / "clip.mov").write_bytes(bytes(MIB + 5))
    run_tool("curl", "--fail", "-C", "-", "-o", tmp_path / "clip.mov", site.get_url("clip.mov"))
    assert (tmp_path / "clip.mov").read_bytes() == bytes(MIB + 5) + content[MIB + 5 :]


def test_rclone_copies_tree(site, tmp_path):
    run_tool("rclone", "copy", "--config=", "--http-url", site.get_url(), ":http:", tmp_path / "c")
    run_tool("diff", "--recursive", site.root, tmp_path / "c")


def test_browser_opens_link_and_follows_names(site, browser):
    browser.get(f"http://{site.address}/")
    browser.find_element(By.NAME, "link").send_keys(f" <{site.get_url()}> \n")
    wait = WebDriverWait(browser, 30)
    wait.until(lambda page: page.find_element(By.LINK_TEXT, "notes/")).click()
    wait.until(lambda page: page.find_element(By.LINK_TEXT, UNUSUAL_NAME)).click()
    assert wait.until(lambda page: page.find_element(By.TAG_NAME, "pre")).text == "good take"


def test_browser_runs_no_stored_script(site, browser):
    browser.get(site.get_url("notes/page.html"))
    assert browser.find_element(By.TAG_NAME, "body").text == SCRIPT
    assert browser.title != "executed"


@pytest.mark.parametrize("path", ["proxy.mp4", "notes/H264.MOV"])
def test_browser_seeks_in_video(site, browser, path):
    # A download would leave the previous page in place.
    browser.get("about:blank")
    browser.get(site.get_url(path))
    video = browser.find_element(By.TAG_NAME, "video")
    wait = WebDriverWait(browser, 30)
    wait.until(lambda _: video.get_property("readyState") >= 2)
    browser.execute_script("arguments[0].pause(); arguments[0].currentTime = 3", video)
    wait.until(lambda _: not video.get_property("seeking"))
    assert video.get_property("currentTime") == 3


def test_browser_explains_and_downloads_a_clip_that_it_cannot_decode(site, browser, tmp_path):
    browser.get(site.get_url("clip.mov"))
    wait = WebDriverWait(browser, 30)
    wait.until(lambda page: "cannot play" in page.find_element(By.TAG_NAME, "main").text)
    assert not browser.find_elements(By.TAG_NAME, "video")
    assert browser.find_element(By.ID, "address").get_property("value") == site.get_url("clip.mov")
    behavior = {"behavior": "allow", "downloadPath": str(tmp_path)}
    browser.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
    browser.find_element(By.LINK_TEXT, "Download").click()
    wait.until(lambda _: (tmp_path / "clip.mov").exists())
    run_tool("cmp", site.root / "clip.mov", tmp_path / "clip.mov")


def test_browser_returns_from_an_error_page_to_a_listing_that_counts_its_rows(site, browser):
    browser.get(site.get_url("notes/absent"))
    text = browser.find_element(By.TAG_NAME, "body").text
    assert "Check the path" in text
    assert "not_found" not in text
    browser.find_element(By.LINK_TEXT, "Back to the link").click()
    summary = WebDriverWait(browser, 30).until(
        lambda page: page.find_element(By.CLASS_NAME, "summary")
    )
    assert summary.text.startswith("3 entries")
    assert len(browser.find_elements(By.CSS_SELECTOR, "tbody tr")) == 3


def test_request_that_is_followed_by_a_half_close_is_answered(site):
    for _ in range(20):
        with socket.create_connection(site.address.split(":")) as connection:
            # The end of the input then arrives in the packet of the request.
            connection.send(
                f"GET /{site.link}/notes/page.html HTTP/1.0\r\n\r\n".encode(), socket.MSG_MORE
            )
            connection.shutdown(socket.SHUT_WR)
            assert connection.makefile().read().endswith(SCRIPT)


def test_failed_chunk_aborts_response(tmp_path):
    source = write_random_file(tmp_path / "clip", 4 * MIB)
    with (
        run_devnet(tmp_path / "network", 5) as network,
        serve_source(network.client, source, "--retry-for", 0) as site,
    ):
        assert site.send_request("", Range="bytes=0-9")[0] == 206
        network.run_command("down")
        with pytest.raises(http.client.IncompleteRead) as failure:
            site.send_request("")
        assert failure.value.partial == source.read_bytes()[:MIB]
        assert site.send_request("", Range="bytes=-1")[0] == 503


def test_player_resumes_after_a_pause(site, paused_response):
    response, pause_time = paused_response
    time.sleep(max(0, pause_time + 45 - time.monotonic()))
    assert response.read() == (site.root / "clip.mov").read_bytes()
