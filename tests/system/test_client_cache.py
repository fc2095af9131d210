"""The cache of `mount` and `gateway`, pins, and projects by name."""

import errno
import json
import os
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness.devnet import run_devnet
from harness.footage import MIB, write_random_file
from harness.fuse_drive import mount_drive
from harness.gateway import Site, serve_link
from harness.mount import mount_link
from harness.programs import IS_WINDOWS_CLIENT, wait_until

needs_fuse = pytest.mark.skipif(
    IS_WINDOWS_CLIENT or os.geteuid() != 0 or not Path("/dev/fuse").exists(),
    reason="a FUSE mount needs Linux and root",
)


@pytest.fixture(scope="module")
def devnet(tmp_path_factory):
    with run_devnet(tmp_path_factory.mktemp("devnet"), 5) as network:
        yield network


def add_card(client, directory, size, *options):
    """Adds a card with one clip to Film/day1, and returns the clip's bytes."""
    directory.mkdir()
    content = write_random_file(directory / "clip.mov", size).read_bytes()
    client.run_command("put", directory, "--into", "Film/day1", *options)
    return content


def play_clip(client, upload, clip, *options):
    """Reads `clip` in a new mount of its directory. Returns its bytes and the mount's report."""
    with client.start_command("mount", upload, clip.parent, *options) as process:
        try:
            wait_until(clip.parent.is_mount, 60, "the project is mounted")
            content = clip.read_bytes()
        finally:
            process.terminate()
        return content, json.load(process.stdout)


def list_names(directory):
    return sorted(path.name for path in directory.iterdir())


def list_files(directory):
    return [path for path in directory.rglob("*") if path.is_file()]


@needs_fuse
def test_second_playback_fetches_nothing_and_damage_costs_one_more_fetch(client, tmp_path):
    expected = add_card(client, tmp_path / "A", 5 * MIB + 1000)

    def count_fetched_bytes():
        content, report = play_clip(client, "Film/day1/A", tmp_path / "mount/clip.mov")
        assert content == expected
        return report["fetched_bytes"]

    assert count_fetched_bytes() >= len(expected)
    assert count_fetched_bytes() == 0
    for index, path in enumerate(list_files(client.home / "cache")):
        path.write_bytes(os.urandom(path.stat().st_size // (1 + index % 2)))
    assert count_fetched_bytes() >= len(expected)
    assert count_fetched_bytes() == 0


@needs_fuse
def test_full_disk_costs_only_time(client, tmp_path):
    expected = add_card(client, tmp_path / "A", 5 * MIB)
    disk = tmp_path / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", disk], check=True)
    try:
        for filler_size in (3 * MIB, 0):
            (disk / "filler").write_bytes(bytes(filler_size))
            clip = tmp_path / "mount/clip.mov"
            assert play_clip(client, "Film/day1/A", clip, "--cache-dir", disk)[0] == expected
            assert client.try_command("pin", "Film").get_error_code() == "disk_full"
    finally:
        subprocess.run(["umount", disk], check=True)


@needs_fuse
@pytest.mark.parametrize("team", [(), pytest.param(("--team", "Crew"), marks=pytest.mark.slow)])
def test_pinned_clip_plays_by_name_without_nodes_and_ledger(tmp_path, team):
    cache, mount = tmp_path / "cache", tmp_path / "mount"
    with run_devnet(tmp_path / "net", 5) as devnet:
        client = devnet.client
        if team:
            account = client.run_command("team", "create", "Crew")["account"]
            client.run_command("wallet", "transfer", account, 10**6, "--reference=1")
        pinned = add_card(client, tmp_path / "A", 3 * MIB + 1000, *team)
        other = add_card(client, tmp_path / "B", 12 * MIB, *team)
        client.run_command(
            "pin", "Film/day1/A/clip.mov", "--cache-dir", cache, "--cache-size=8M", *team
        )
        assert client.try_command("pin", "Film/day1/B", *team).get_error_code() == "disk_full"
        assert play_clip(client, "Film/day1/B", mount / "clip.mov", *team)[0] == other
        assert sum(path.stat().st_size for path in list_files(cache)) <= 8 * MIB
        # The home's catalog now names a version of which the cache has nothing.
        add_card(client, tmp_path / "C", 1000, *team)

    with (
        mount_link(client, "Film", mount, *team),
        serve_link(client, tmp_path, "Film", "--local-names", *team) as site,
    ):
        assert (mount / "day1/A/clip.mov").read_bytes() == pinned
        assert list_names(mount / "day1/B") == ["clip.mov"]
        assert site.send_request("/day1/A/clip.mov")[2] == pinned
    assert [pin["name"] for pin in client.run_command("pin")["pins"]] == ["Film/day1/A/clip.mov"]
    assert list(cache.rglob("*-pinned/*"))
    client.run_command("unpin", "Film/day1", *team)
    assert not list(cache.rglob("*-pinned/*"))
    assert not client.run_command("pin")["pins"]


@pytest.mark.slow
def test_pins_of_several_versions_play_offline_after_a_move(tmp_path):
    with run_devnet(tmp_path / "net", 5) as devnet:
        client = devnet.client
        expected = {"A": add_card(client, tmp_path / "A", MIB)}
        client.run_command("pin", "Film/day1/A")
        expected["moved"] = add_card(client, tmp_path / "B", MIB)
        client.run_command("pin", "Film/day1/B")
        expected["B"] = add_card(client, tmp_path / "C", MIB)
        client.run_command("mv", "Film/day1/B", "Film/day1/moved")
        client.run_command("mv", "Film/day1/C", "Film/day1/B")
        client.run_command("pin", "Film/day1/B")
        add_card(client, tmp_path / "D", 1000)
    for path in client.home.glob("cache/*/[0-9][0-9]/*"):
        if path.suffix != ".pinned":
            path.unlink()
    options = ["--names"] if IS_WINDOWS_CLIENT else ["--local-names"]
    with serve_link(client, tmp_path, "Film", *options) as site:
        for name, content in expected.items():
            assert site.send_request(f"/day1/{name}/clip.mov")[2] == content


def test_get_fetches_no_pinned_chunk_and_adds_none_to_the_cache(client, tmp_path):
    source = write_random_file(tmp_path / "pinned.mov", 8 * MIB)
    link = client.run_command("put", source)["link"]
    cache = tmp_path / "cache"
    client.run_command("pin", link, "--cache-dir", cache)
    result = client.run_command("get", link, tmp_path / "restored.mov")
    assert (tmp_path / "restored.mov").read_bytes() == source.read_bytes()
    assert result["received_bytes"] < MIB

    other = write_random_file(tmp_path / "other.mov", 4 * MIB)
    cached_paths = list_files(cache)
    result = client.run_command("get", client.run_command("put", other)["link"], tmp_path / "copy")
    assert result["received_bytes"] > 4 * MIB
    assert list_files(cache) == cached_paths


@needs_fuse
def test_project_follows_an_addition_and_its_link_does_not(client, tmp_path):
    add_card(client, tmp_path / "A", 1000)
    link = client.run_command("ls")["entries"][0]["link"]
    by_name, by_link = tmp_path / "by-name", tmp_path / "by-link"
    with (
        mount_link(client, "Film", by_name),
        mount_link(client, link, by_link),
        serve_link(client, tmp_path, "Film", "--local-names") as site,
    ):
        assert not (by_name / "day1/B").exists()
        assert site.send_request("/day1/B/clip.mov")[0] == 404
        expected = add_card(client, tmp_path / "B", MIB + 1)
        wait_until(
            lambda: (by_name / "day1/B").exists() and site.send_request("/day1/B/")[0] == 200,
            30,
            "the new card appears",
        )
        assert (by_name / "day1/B/clip.mov").read_bytes() == expected
        assert list_names(by_name / "day1") == ["A", "B"]
        assert list_names(by_link / "day1") == ["A"]


@needs_fuse
def test_open_file_keeps_its_bytes_while_another_takes_its_name(client, tmp_path):
    first = add_card(client, tmp_path / "A", 3 * MIB)
    second = add_card(client, tmp_path / "B", 3 * MIB)
    mount = tmp_path / "mount"
    clip = mount / "day1/A/clip.mov"
    with mount_link(client, "Film", mount), clip.open("rb", buffering=0) as open_file:
        assert open_file.read(1000) == first[:1000]
        client.run_command("rm", "Film/day1/A")
        client.run_command("mv", "Film/day1/B", "Film/day1/A")
        wait_until(lambda: list_names(mount / "day1") == ["A"], 30, "the move appears")
        wait_until(lambda: clip.read_bytes() != first, 10, "the name has another file")
        assert clip.read_bytes() == second
        assert open_file.read() == first[1000:]


@pytest.mark.skipif(IS_WINDOWS_CLIENT, reason="only Linux has --local-names")
def test_gateway_reveals_no_link_and_shares_no_name_by_default(client, tmp_path):
    add_card(client, tmp_path / "A", 1000)
    link = client.run_command("ls")["entries"][0]["link"]
    with serve_link(client, tmp_path, "Film", "--local-names") as site:
        for path, status in (("", 301), ("/day1/", 200), ("/absent", 404)):
            response = site.send_request(path, Accept="text/html,application/xhtml+xml")
            assert response[0] == status
            assert link not in f"{response[1]}{response[2]}"
        assert site.send_request("/day1/A/clip.mov", Sec_Fetch_Site="cross-site")[0] == 403
        assert site.send_request("/day1/A/clip.mov", X_Forwarded_For="192.0.2.1")[0] == 403
        # A browser sends no Sec-Fetch-Site to the last two, which also reach the loopback address.
        port = urlsplit(site.get_url("")).port
        hosts = {"localhost": 200, "[::1]": 200, "0.0.0.0": 403, "[::ffff:7f00:1]": 403}
        for host, status in hosts.items():
            assert site.send_request("/day1/A/clip.mov", Host=f"{host}:{port}")[0] == status
        assert site.send_request("/day1/A/clip.mov", Host="localhost")[0] == 200
        # A tunnel from another port, and proxies with other headers.
        for header in ({"Host": "localhost:1"}, {"X_Real_IP": "::1"}, {"X_Forwarded_Host": "a"}):
            assert site.send_request("/day1/A/clip.mov", **header)[0] == 403
    with serve_link(client, tmp_path, "Film", "--allow-host=gateway.example.org") as site:
        assert site.send_request("/day1/A/clip.mov")[0] == 400


@needs_fuse
def test_cache_that_hangs_delays_reads_once(client, tmp_path):
    first_clip = add_card(client, tmp_path / "A", 2 * MIB)
    second_clip = add_card(client, tmp_path / "B", 12 * MIB)
    with mount_drive(tmp_path / "share") as drive:
        client.run_command("pin", "Film/day1/A", "--cache-dir", drive.mount_point)
        with (
            serve_link(client, tmp_path, "Film", "--local-names") as site,
            drive.suspend_requests(),
        ):
            start_time = time.monotonic()
            assert site.send_request("/day1/A/clip.mov")[2] == first_clip
            assert site.send_request("/day1/B/clip.mov")[2] == second_clip
            assert time.monotonic() - start_time < 20


@needs_fuse
def test_cache_that_hangs_blocks_neither_get_nor_cat(client, tmp_path):
    expected = add_card(client, tmp_path / "A", 3 * MIB)
    clip = "Film/day1/A/clip.mov"
    with mount_drive(tmp_path / "share") as drive:
        client.run_command("pin", clip, "--cache-dir", drive.mount_point)
        with drive.suspend_requests():
            subprocess.check_call(client.build_command("get", clip, tmp_path / "copy"), timeout=30)
            assert (
                subprocess.check_output(client.build_command("cat", clip), timeout=30) == expected
            )
    assert (tmp_path / "copy").read_bytes() == expected


@needs_fuse
def test_cache_that_hangs_at_start_blocks_no_stop_signal(client, tmp_path):
    with mount_drive(tmp_path / "share") as drive, drive.suspend_requests():
        options = ("--listen", "127.0.0.1:0", "--cache-dir", drive.mount_point)
        with client.start_command("gateway", *options) as process:
            try:
                tasks = Path(f"/proc/{process.pid}/task")
                wait_until(
                    lambda: any(
                        path.read_text() in ("request_wait_answer", "fuse_simple_request")
                        for path in tasks.glob("*/wchan")
                    ),
                    10,
                    "a thread waits for the drive",
                )
                process.terminate()
                process.wait(5)
            finally:
                process.kill()


@needs_fuse
@pytest.mark.slow
def test_gateway_starts_without_cache_that_hangs(client, tmp_path):
    expected = add_card(client, tmp_path / "A", MIB)
    with mount_drive(tmp_path / "share") as drive, drive.suspend_requests():
        options = ("--listen", "127.0.0.1:0", "--cache-dir", drive.mount_point, "--progress=none")
        command = client.build_command("gateway", "--local-names", *options)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert "does not answer" in process.stderr.readline()
                address = process.stderr.readline().split("/")[2]
                site = Site(tmp_path, address, "Film")
                assert site.send_request("/day1/A/clip.mov")[2] == expected
            finally:
                process.kill()


@needs_fuse
def test_gateway_serves_names_to_other_users_only_on_request(client, tmp_path):
    add_card(client, tmp_path / "A", 1000)
    for options, expected_status in ((("--local-names",), b"403"), (("--names",), b"200")):
        with serve_link(client, tmp_path, "Film", *options) as site:
            command = ["curl", "--noproxy", "*", "-so", os.devnull, "-w", "%{http_code}"]
            url = site.get_url("day1/A/clip.mov")
            assert subprocess.check_output([*command, url], user="nobody") == expected_status


@needs_fuse
def test_reader_follows_project_of_team_until_removal(devnet, client, tmp_path):
    reader = devnet.create_client(tmp_path / "reader")
    account = client.run_command("team", "create", "Crew")["account"]
    client.run_command("wallet", "transfer", account, 10**6, "--reference", "funding")
    client.run_command("team", "add", "Crew", reader.get_account(), "--role", "reader")
    reader.run_command("team", "join", account)
    add_card(client, tmp_path / "A", 1000, "--team=Crew")
    mount = tmp_path / "mount"
    with (
        mount_link(reader, "Film", mount, "--team=Crew"),
        serve_link(reader, tmp_path, "Film", "--local-names", "--team=Crew") as site,
    ):
        expected = add_card(client, tmp_path / "B", 1000, "--team=Crew")
        wait_until(lambda: list_names(mount / "day1") == ["A", "B"], 30, "the mount has B")
        wait_until(lambda: site.send_request("/day1/B/clip.mov")[2] == expected, 30, "B is served")
        client.run_command("team", "remove", "Crew", reader.get_account())
        add_card(client, tmp_path / "C", 1000, "--team=Crew")
        wait_until(lambda: site.send_request("/day1/C/clip.mov")[0] == 403, 30, "C is refused")

        def is_refused():
            try:
                assert list_names(mount / "day1") == ["A", "B"]
            except OSError as error:
                assert error.errno == errno.EIO
                return True
            return False

        wait_until(is_refused, 30, "the mount fails its listings")
