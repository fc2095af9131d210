"""Several cards, projects, names, searching and verdicts."""

import csv
import json
import shutil
import sqlite3
import subprocess
import time
from contextlib import closing

import pytest
import xxhash

from harness.devnet import Client, run_devnet
from harness.footage import MIB, describe_tree, write_clips, write_random_file
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.programs import wait_until
from testbed.saved_chunks import expand_evidence


def run_for_text(client, *arguments):
    return subprocess.run(client.build_command(*arguments), capture_output=True, text=True).stdout


def list_names(client, *arguments):
    return sorted(entry["name"] for entry in client.run_command("ls", *arguments)["entries"])


def list_files(client, link):
    entries = client.run_command("ls", link)["entries"]
    return [entry["path"] for entry in entries if entry["type"] == "file"]


def sum_costs(client):
    return sum(entry["cost"] for entry in client.run_command("ls")["entries"])


@pytest.fixture
def second_computer(client, tmp_path):
    other = Client(tmp_path / "second-home")
    other.run_command("init", "--recovery-key", client.home / "recovery-kit.txt")
    return other


def test_empty_mount_point_is_not_safe_to_erase(client, tmp_path):
    (tmp_path / "CARD").mkdir()
    outcome = client.try_command("put", tmp_path / "CARD", "--verify")
    assert (outcome.exit_status, outcome.output["safe_to_erase"]) == (1, False)
    assert "mounted" in outcome.output["error"]["message"]
    assert (list_names(client), client.get_balance()) == ([], 10**9)
    link = client.run_command("put", tmp_path / "CARD")["link"]
    outcome = client.try_command("verify", link, "--source", tmp_path / "CARD")
    assert (outcome.exit_status, outcome.output["safe_to_erase"]) == (1, False)


def test_mount_point_with_only_system_files_is_not_safe_to_erase(client, tmp_path):
    card = write_clips(tmp_path / "CARD", ".DS_Store", ".fseventsd/fseventsd-uuid")
    assert not client.try_command("put", card, "--verify").output["safe_to_erase"]
    assert client.get_balance() == 10**9


def test_wrong_source_is_denied_without_downloading_the_upload(client, tmp_path):
    card = write_clips(tmp_path / "CARD", "clip.mov", size=3 * MIB)
    client.run_command("put", card, "--into", "Film")
    result = client.try_command("verify", "Film", "--source", card).output
    assert (result["error"]["code"], result["checked_chunk_count"]) == ("source_changed", 0)


def test_resuming_without_the_card_is_refused(client, tmp_path):
    card = write_clips(tmp_path / "CARD", "clip.mov", size=8 * MIB)
    with client.start_command("put", card, "--bwlimit", "1M") as process:
        wait_until(lambda: list_names(client), 60, "the upload has begun")
        process.terminate()
    (card / "clip.mov").unlink()
    assert client.try_command("put", card).get_error_code() == "source_unreadable"
    assert [entry["state"] for entry in client.run_command("ls")["entries"]] == ["unfinished"]


@pytest.mark.parametrize("target", ["../CARD", "/media/unmounted"])
def test_link_that_leaves_the_tree_denies_verdict(client, tmp_path, target):
    write_clips(tmp_path / "CARD", "clip.mov")
    day = write_clips(tmp_path / "day", "notes.txt")
    (day / "inside").symlink_to("notes.txt")
    (day / "outside").symlink_to(target)
    outcome = client.try_command("put", day, "--verify")
    assert (outcome.exit_status, outcome.output["safe_to_erase"]) == (1, False)
    assert "'outside'" in outcome.output["error"]["message"]
    assert client.run_command("put", day, "--verify", "--exclude", "outside")["safe_to_erase"]


def test_verdict_names_files_bytes_and_skipped_paths(client, tmp_path):
    card = write_clips(tmp_path / "CARD", "a.mov", "b.mov", "Proxy/a.mp4", "Proxy/b.mp4", size=1024)
    (card / "MISC").mkdir()
    text = run_for_text(client, "put", "--exclude", "Proxy", card, "--verify")
    assert "[verified WITHOUT 1 skipped path, " in run_for_text(client, "ls")
    assert "The directory 'MISC' is empty." in text
    skipped = "WITHOUT 1 skipped path with 2 files, 2.0 KiB"
    assert f"\nSAFE TO ERASE: '{card}' (2 files, 2.0 KiB, {skipped})" in text
    assert "Skipped: 'Proxy'" in text
    assert list_files(client, "CARD") == ["a.mov", "b.mov"]
    assert not client.try_command("verify", "CARD", "--source", card).output["safe_to_erase"]
    result = client.run_command("verify", "CARD", "--source", card, "--exclude", "Proxy")
    assert result["skipped"] == [
        {"path": "Proxy", "reason": "excluded", "file_count": 2, "bytes": 2048}
    ]


def test_costs_add_up_to_payments(client, second_computer, tmp_path):
    card = write_clips(tmp_path / "CARD", "first.mov", size=6 * MIB)
    for name in ("second.mov", "third.mov", "fourth.mov"):
        client.run_command("put", write_clips(card, name))
    second_computer.run_command("put", write_clips(card, "fifth.mov"), "--into", "Film")
    assert sum_costs(client) == 10**9 - client.get_balance()


def test_home_stores_signed_statements_compactly(client, tmp_path):
    client.run_command("put", write_random_file(tmp_path / "clip", 4 * MIB))
    listed = {chunk["address"]: chunk for chunk in client.run_command("receipts", "clip")["chunks"]}
    with closing(sqlite3.connect(client.home / "state.sqlite")) as database:
        rows = database.execute("SELECT address, quotes, receipts FROM saved_chunks").fetchall()
        assert len(rows) == len(listed) > 4
        for address, quotes, receipts in rows:
            assert len(quotes + receipts) < 1400
            expanded = expand_evidence(database, address, receipts).hex()
            for receipt in listed[address.hex()]["receipts"]:
                assert receipt["signed_bytes"][-128:] in expanded


def test_failed_card_does_not_stop_the_night(client, tmp_path):
    cards = [write_clips(tmp_path / name, "clip.mov") for name in "AB"]
    (tmp_path / "unmounted").mkdir()
    sources = [cards[0], tmp_path / "unmounted", tmp_path / "absent", cards[1]]
    estimate = client.run_command("put", *cards, "--dry-run")
    outcome = client.try_command("put", *sources, "--verify")
    result = outcome.output
    assert (outcome.exit_status, result["safe_to_erase"]) == (1, False)
    assert [item["safe_to_erase"] for item in result["sources"]] == [True, False, False, True]
    assert result["paid_amount"] == 10**9 - client.get_balance()
    assert result["paid_chunk_count"] == estimate["chunk_count"]
    assert list_names(client) == ["A", "B"]
    table = run_for_text(client, "put", *sources, "--verify").splitlines()[-4:]
    assert [row.startswith("SAFE TO ERASE") for row in table] == [True, False, False, True]


def test_spending_limit_covers_all_cards(client, tmp_path):
    cards = [write_clips(tmp_path / name, "clip.mov", size=6 * MIB) for name in "AB"]
    limit = client.run_command("put", cards[0], "--dry-run")["estimated_amount"] * 3 // 2
    outcome = client.try_command("put", *cards, "--max-total", limit)
    assert outcome.get_error_code() == "spending_limit"
    assert 10**9 - client.get_balance() == outcome.output["sources"][0]["paid_amount"]


def test_project_grows_without_its_earlier_cards(client, tmp_path):
    expected, links = {}, []
    for day, path in (
        ("Day02", "Day02/Untitled"),
        ("Day01", "Day01/Untitled"),
        ("day02", "Day02/Untitled (2)"),
    ):
        card = write_clips(tmp_path / "Untitled", "DCIM/clip.mov", size=MIB + 5)
        result = client.run_command("put", card, "--into", f"Film/{day}", "--verify")
        repeated = client.run_command("put", card, "--into", f"Film/{day}")
        assert (repeated["link"], repeated["path"], repeated["paid_amount"]) == (
            result["link"],
            path,
            0,
        )
        links.append(result["link"])
        expected[path] = describe_tree(card)
        shutil.rmtree(card)
    (project,) = client.run_command("ls")["entries"]
    assert (project["name"], project["link"], project["bytes"]) == (
        "Film",
        links[-1],
        3 * (MIB + 5),
    )
    client.run_command("get", "Film", tmp_path / "copy")
    assert {path: describe_tree(tmp_path / "copy" / path) for path in expected} == expected
    assert list_files(client, links[0]) == ["Day02/Untitled/DCIM/clip.mov"]


def test_two_computers_add_to_one_project(client, second_computer, tmp_path):
    processes = []
    for camera, computer in (("A", client), ("B", second_computer)):
        cards = [
            write_clips(tmp_path / f"{camera}{index}/Untitled", f"{camera}{index}.mov")
            for index in range(6)
        ]
        processes.append(computer.start_command("put", *cards, "--into", "Film/Day01", "--verify"))
    assert all(json.loads(process.communicate()[0])["safe_to_erase"] for process in processes)
    assert list_names(client) == ["Film"]
    assert len({path.split("/")[-1] for path in list_files(second_computer, "Film")}) == 12
    assert sum_costs(client) == 10**9 - client.get_balance()


def test_unusable_project_path_costs_nothing(client, tmp_path):
    client.run_command("put", write_clips(tmp_path / "Film", "notes.txt"))
    balance = client.get_balance()
    card = write_clips(tmp_path / "CARD", "clip.mov")
    for path, status in (("Film/notes.txt", 1), ("Film/../x", 2), ("/Film", 2), ("", 2)):
        assert client.try_command("put", card, "--into", path).exit_status == status
    assert client.get_balance() == balance


def test_names_work_wherever_a_link_does(client, tmp_path):
    card = write_clips(tmp_path / "Sce\u0300ne 1", "clip.mov")
    link = client.run_command("put", card)["link"]
    for command in ("ls", "share", "receipts"):
        assert client.run_command(command, "sc\u00e8ne 1/clip.mov") == client.run_command(
            command, f"{link}/clip.mov"
        )
    content = subprocess.check_output(client.build_command("cat", f"{card.name}/clip.mov"))
    assert content == (card / "clip.mov").read_bytes()


def test_equal_names_are_told_apart(client, second_computer, tmp_path):
    for name in "ab":
        client.run_command("put", write_clips(tmp_path / name / "Untitled", name))
    assert "ambiguous" in client.try_command("forget", "Untitled").output["error"]["message"]
    unique_name = run_for_text(client, "find", "b").split()[-1].removesuffix("/b")
    assert unique_name in run_for_text(client, "ls")
    second_computer.run_command("rename", unique_name, "B001")
    assert (list_files(client, "Untitled"), list_files(client, "B001")) == (["a"], ["b"])
    assert client.try_command("rename", "Untitled", "b001").get_error_code() == "already_exists"


def test_repeated_put_keeps_name_unless_one_is_given(client, tmp_path):
    card = write_clips(tmp_path / "Untitled", "clip.mov")
    for options in ((), ("--name", "A001"), ()):
        client.run_command("put", card, *options)
    assert list_names(client) == ["A001"]


def test_forget_removes_only_the_entry(client, second_computer, tmp_path):
    card = write_clips(tmp_path / "CARD", "clip.mov")
    link = client.run_command("put", card)["link"]
    assert client.run_command("find", "*")["entries"]
    assert client.try_command("forget", "CARD/clip.mov").exit_status == 2
    assert "footage stays" in run_for_text(second_computer, "forget", "CARD")
    assert (list_names(client), list_names(client, "--forgotten")) == ([], ["CARD"])
    assert client.run_command("find", "*")["entries"] == []
    assert list_files(client, link) == ["clip.mov"]
    assert not client.try_command("verify", link, "--source", card).output["safe_to_erase"]
    assert client.run_command("put", card)["paid_amount"] == 0
    assert list_names(second_computer) == ["CARD"]


def test_forgetting_and_wrong_addition_are_undone(client, tmp_path):
    links = [
        client.run_command("put", write_clips(tmp_path / name, "clip"), "--into", "Film")["link"]
        for name in ("A", "wrong")
    ]
    assert [entry["link"] for entry in client.run_command("ls", "--replaced")["entries"]] == links[
        :1
    ]
    for link, expected in ((links[1], ["A/clip", "wrong/clip"]), (links[0], ["A/clip"])):
        client.run_command("forget", "Film")
        client.run_command("rename", link, "Film")
        assert list_files(client, "Film") == expected
    client.run_command("put", write_clips(tmp_path / "B", "clip"), "--into", "Film")
    assert (list_names(client), list_files(client, "Film")) == (["Film"], ["A/clip", "B/clip"])


def test_new_project_is_announced_and_estimated(client, tmp_path):
    for name, is_new in (("A", True), ("B", False)):
        command = ("put", write_clips(tmp_path / name, "clip"), "--into", "Film")
        estimate = client.run_command(*command, "--dry-run")
        outcome = client.try_command(*command)
        assert outcome.output["paid_chunk_count"] == estimate["unpaid_chunk_count"]
        assert ("NEW project" in outcome.stderr) == is_new


def test_find_matches_file_names_in_any_case(client, second_computer, tmp_path):
    card = write_clips(tmp_path / "CARD", "Sce\u0300ne/E\u0301te\u0301_1.MOV", "b.wav")
    link = client.run_command("put", card)["link"]
    expected = [
        {"name": "CARD", "link": link, "path": "Sce\u0300ne/E\u0301te\u0301_1.MOV", "bytes": 1000}
    ]
    for _ in range(2):
        assert second_computer.run_command("find", "\u00e9t\u00e9_[0-9].mov")["entries"] == expected
    assert second_computer.run_command("find", "sc*")["entries"] == []
    client.run_command("put", write_random_file(tmp_path / "single.mov", 7))
    client.run_command("put", write_clips(tmp_path / "later", "c.mov"), "--into", "CARD")
    entries = second_computer.run_command("find", "*.mov")["entries"]
    assert len(entries) == 3
    for entry in entries:
        command = client.build_command("cat", f"{entry['link']}/{entry['path']}")
        assert len(subprocess.check_output(command)) == entry["bytes"]


def test_update_fetches_only_new_included_files(client, tmp_path):
    edit = write_clips(tmp_path / "edit", "cut.xml")
    for name in ("A", "B"):
        card = write_clips(tmp_path / name, "clip.mp4", "clip.raw", size=4 * MIB)
        client.run_command("put", card, "--into", "Film")
        result = client.run_command("get", "--include", "*.mp4", "Film", edit, "--update")
    assert (result["file_count"], result["existing_file_count"]) == (2, 1)
    assert result["received_bytes"] < 8 * MIB
    assert set(describe_tree(edit)) == {".", "cut.xml", "A", "A/clip.mp4", "B", "B/clip.mp4"}


def test_ls_shows_last_verdict(client, second_computer, tmp_path):
    def get_verdict(computer):
        return computer.run_command("ls")["entries"][0]["verdict"]

    card = write_clips(tmp_path / "CARD", "clip.mov")
    client.run_command("put", card)
    assert get_verdict(client) is None
    link = client.run_command("put", card, "--verify")["link"]
    assert get_verdict(second_computer)["result"] == "verified"
    assert get_verdict(second_computer)["unix_time_s"] == pytest.approx(time.time(), abs=600)
    client.try_command("verify", "CARD", "--source", write_clips(card, "late.mov"))
    assert "[not safe to erase, " in run_for_text(second_computer, "ls")
    client.run_command("verify", link)
    assert get_verdict(client)["result"] == "intact"


def test_report_lists_files_without_download_or_link(client, tmp_path):
    card = write_clips(tmp_path / "CARD", '=1+1,"x".mov', size=24 * MIB)
    client.run_command("put", card, "--into", "Film", "--verify")
    link = client.run_command("put", write_random_file(tmp_path / "unverified.wav", 10))["link"]
    # `put` ends with three receipts, while the other copies are still on their way.
    wait_until(lambda: client.try_command("verify", link).exit_status == 0, 120, "5 copies")
    report = tmp_path / "report.csv"
    client.run_command("verify", link, "--report", report)
    assert link[:20] not in report.read_text()
    result = client.run_command("verify", "--all", "--sample", 6, "--report", report)
    assert result["received_bytes"] < 12 * MIB
    assert [upload["result"] for upload in result["uploads"]] == ["intact"] * 2

    with report.open(encoding="utf-8-sig", newline="") as file:
        project, clip, _, sound = csv.DictReader(file)
    assert (project["upload"], project["checked_chunk_count"]) == ("Film", "6")
    assert (clip["path"], clip["bytes"]) == ('CARD/=1+1,"x".mov', str(24 * MIB))
    assert clip["file_hash"] == "xxh64:" + xxhash.xxh64_hexdigest(next(card.iterdir()).read_bytes())
    assert int(clip["min_copy_count"]) >= 5
    assert (sound["file_hash"], len(sound["chunk_list_hash"])) == ("", len("sha256:") + 64)
    assert "lark" not in report.read_text()

    client.run_command("verify", "Film/CARD", "--sample", 1, "--report", report)
    assert ",\"'=1+1," in report.read_text()
    outcome = client.try_command("verify", "--all", "--report", tmp_path / "unverified.wav")
    assert outcome.get_error_code() == "already_exists"


@pytest.fixture
def five_nodes(tmp_path):
    with run_devnet(tmp_path / "network", 5) as network:
        yield network


def test_verify_names_clip_whose_chunk_is_lost(five_nodes, tmp_path):
    client = five_nodes.client
    card = write_clips(write_clips(tmp_path / "CARD", "notes.txt"), "clip.mov", size=MIB)
    client.run_command("put", card, "--verify")
    # These are the clip and the parity.
    corrupt_all_copies(five_nodes.directory, list_full_chunks(client.home))
    outcome = client.try_command("verify", "--all", "--retry-for", 0)
    assert outcome.get_error_code() == "unavailable"
    assert "larkspur repair" in outcome.output["error"]["message"]
    results = {file["path"]: file["result"] for file in outcome.output["uploads"][0]["files"]}
    assert results == {"clip.mov": "damaged", "notes.txt": "intact"}
    assert "[clip.mov: damaged, " in run_for_text(client, "ls")


def test_report_refuses_the_extension_of_another_format(client, tmp_path):
    for name in ("day02.pdf", "day02.XLSX"):
        outcome = client.try_command("verify", "--all", "--report", tmp_path / name)
        assert outcome.get_error_code() == "invalid_argument"
        assert "day02.csv" in outcome.output["error"]["message"]
        assert not (tmp_path / name).exists()
