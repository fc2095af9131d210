"""get onto a drive that is mounted through FUSE and ignores the case of names."""

import os

import pytest

from harness.footage import MIB, describe_tree, write_random_file
from harness.fuse_drive import can_mount_drive, mount_drive

pytestmark = pytest.mark.skipif(not can_mount_drive(), reason="needs root and /dev/fuse")


@pytest.fixture
def drive(tmp_path):
    with mount_drive(tmp_path / "drive") as mounted:
        yield mounted


def save_card(client, root, paths, size):
    """Saves files that differ only in their paths and contents."""
    for path in paths:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        os.utime(write_random_file(root / path, size), (10**9, 10**9))
    return client.run_command("put", root)["link"]


def test_files_are_synced_before_and_directories_after_the_renames(client, drive, tmp_path):
    link = save_card(client, tmp_path / "card", ["a.mov", "clips/b.mov", "clips/c.mov"], MIB + 1)
    client.run_command("get", link, drive.mount_point / "copy")
    assert describe_tree(drive.mount_point / "copy") == describe_tree(tmp_path / "card")
    events = drive.list_events()
    renames = [(index, event) for index, event in enumerate(events) if event[0] == "rename"]
    assert len(renames) == 3
    for index, (_, old_path, new_path) in renames:
        assert ["sync", old_path] in events[:index]
        assert ["sync", new_path.rpartition("/")[0]] in events[index:]


def test_write_error_at_close_fails_the_file(client, drive, tmp_path):
    source = write_random_file(tmp_path / "clip.mov", 2 * MIB + 1)
    link = client.run_command("put", source)["link"]
    copy = drive.mount_point / "copy.mov"
    with drive.fail_writes():
        assert client.try_command("get", link, copy).get_error_code() == "io_error"
    assert not copy.exists()
    client.run_command("get", link, copy)
    assert copy.read_bytes() == source.read_bytes()


@pytest.mark.parametrize(
    "paths", [("A.mov", "a.mov"), ("CLIPS/1.mov", "clips/1.mov"), ("CLIPS/1.mov", "clips/2.mov")]
)
def test_names_that_differ_in_case_fail_also_when_resumed(client, drive, tmp_path, paths):
    card, copy = tmp_path / "card", drive.mount_point / "copy"
    link = save_card(client, card, paths, 1000)
    for _ in range(2):
        outcome = client.try_command("get", link, copy)
        assert (outcome.get_error_code(), outcome.output["failure_count"]) == ("already_exists", 1)
        (restored,) = copy.rglob("*.mov")
        assert restored.read_bytes() == (card / restored.relative_to(copy)).read_bytes()
