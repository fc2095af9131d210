"""put and get on the drives, cards and shares that filmmakers have."""

import mmap
import os
import subprocess

import pytest

from harness.drive_image import OTHER_USER_ID, UnprivilegedClient, can_mount_image, mount_image
from harness.footage import MIB, describe_tree, write_random_file
from harness.fuse_drive import can_mount_drive, mount_drive
from harness.programs import run_json_command, wait_until

pytestmark = pytest.mark.skipif(not can_mount_drive(), reason="needs root and /dev/fuse")
needs_images = pytest.mark.skipif(not can_mount_image(), reason="needs loop devices")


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


def test_empty_mount_point_beside_mounted_card_denies_verdict(client, tmp_path):
    with mount_drive(tmp_path / "media") as drive:
        (drive.mount_point / "MISC").mkdir()
        write_random_file(drive.mount_point / "clip.mov", 1000)
        media = drive.mount_point.parent
        command = ["put", media, "--verify", "--trust-cache"]
        command += [f"--exclude=/{path.name}" for path in media.iterdir() if not path.is_mount()]
        (media / "B").mkdir()
        result = client.try_command(*command).output
        assert not result["safe_to_erase"] and "'B'" in result["error"]["message"]
        assert client.run_command(*command, "--exclude", "B")["safe_to_erase"]


@pytest.mark.parametrize(
    ("source", "setup", "is_safe"),
    [
        ("/run/media/user", "true", False),
        ("/run/day 1", "mount --bind /run/fstab /etc/fstab", False),
        ("/run/day 1", "true", True),
        ("/run/media/CARD", "mount -t tmpfs card /run/media/CARD", True),
    ],
)
def test_designated_mount_point_alone_denies_verdict(client, source, setup, is_safe):
    script = rf"""
        mount -t tmpfs run /run
        printf '%s\n' 'LABEL=B /run/day\0401/B/ exfat noauto' > /run/fstab
        mkdir -p '{source}'
        {setup}
        mkdir '{source}/B'
        echo text > '{source}/notes.txt'
        exec "$@"
    """
    put = client.build_command("put", source, "--verify")
    result = run_json_command(["unshare", "--mount", "sh", "-ec", script, "sh", *put]).output
    reasons = {item["path"]: item["reason"] for item in result["skipped"]}
    assert reasons == ({} if is_safe else {"B": "empty_mount_point"})
    assert result["safe_to_erase"] == is_safe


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


def get_contents(root):
    return {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*.mov")}


def test_share_without_permissions_gets_all_files(client, drive, tmp_path):
    card, copy = tmp_path / "card", drive.mount_point / "copy"
    link = save_card(client, card, ["a.mov", "clips/b.mov"], 1000)
    drive.refuse_permissions()
    outcome = client.try_command("get", link, copy)
    outcome.require_success()
    assert describe_tree(copy) == describe_tree(card)
    assert outcome.stderr.count("cannot keep the permissions") == 1


@needs_images
def test_exfat_drive_of_another_user_gets_all_files(client, tmp_path):
    card = tmp_path / "card"
    card.mkdir()
    (card / "latest").symlink_to("clips")
    link = save_card(client, card, ["a.mov", "clips/b.mov"], MIB + 1)
    with mount_image(tmp_path / "drive", "exfat") as image:
        outcome = UnprivilegedClient(client.home).try_command("get", link, image.mount_point)
        outcome.require_success()
        assert get_contents(image.mount_point) == get_contents(card)
        assert {path.name for path in image.mount_point.iterdir()} == {"a.mov", "clips"}
    for attribute in ("modification time", "permissions", "symbolic link"):
        assert outcome.stderr.count(f"cannot keep the {attribute}") == 1


@needs_images
def test_get_resumes_on_drive_that_cannot_store_the_time(client, tmp_path):
    card = tmp_path / "card"
    card.mkdir()
    os.utime(write_random_file(card / "a.mov", MIB), (0, 0))
    write_random_file(card / "b.mov", 20 * MIB)
    link = client.run_command("put", card)["link"]
    with mount_image(tmp_path / "drive", "exfat") as image:
        copy = image.mount_point / "copy"
        process = client.start_command("get", link, copy, "--bwlimit", "2M")
        wait_until((copy / "a.mov").exists, 60, "the first file is restored")
        process.kill()
        process.communicate()
        image.remount()
        client.run_command("get", link, copy)
        assert get_contents(copy) == get_contents(card)


@needs_images
def test_root_of_ext4_drive_is_a_destination_and_a_source(client, tmp_path):
    link = save_card(client, tmp_path / "card", ["a.mov"], 1000)
    user = UnprivilegedClient(client.home)
    with mount_image(tmp_path / "drive", "ext4") as image:
        os.chown(image.mount_point / "lost+found", OTHER_USER_ID, OTHER_USER_ID)
        user.run_command("get", link, image.mount_point)
        result = user.run_command("put", image.mount_point, "--verify")
        assert result["safe_to_erase"]
        entries = user.run_command("ls", result["link"])["entries"]
        assert [entry["path"] for entry in entries] == ["a.mov"]
        link_with_lost_and_found = client.run_command("put", image.mount_point)["link"]
        (image.mount_point / "a.mov").unlink()
        user.run_command("get", link_with_lost_and_found, image.mount_point)
        assert get_contents(image.mount_point) == get_contents(tmp_path / "card")


@needs_images
@pytest.mark.parametrize("file_system", ["exfat", "ext4", "ntfs"])
def test_bytes_that_changed_on_the_device_deny_the_verdict(client, tmp_path, file_system):
    with mount_image(tmp_path / "drive", file_system) as image:
        clip = write_random_file(image.mount_point / "clip.mov", 2 * MIB + 1)
        # A player that maps the clip keeps its pages in the cache.
        with clip.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            os.fsync(file.fileno())
            prefix = mapping.read()[:64]
            result = client.run_command("put", clip, "--verify")
            assert result["safe_to_erase"]
            image.damage_content(prefix)
            outcome = client.try_command("verify", result["link"], "--source", clip)
    assert (outcome.get_error_code(), outcome.output["safe_to_erase"]) == ("source_changed", False)


def test_every_unreadable_path_is_named(client, tmp_path):
    (tmp_path / "card/closed").mkdir(mode=0, parents=True)
    for name in ("first.mov", "second.mov"):
        write_random_file(tmp_path / "card" / name, 10).chmod(0)
    outcome = UnprivilegedClient(client.home).try_command("put", tmp_path / "card")
    assert outcome.get_error_code() == "source_unreadable"
    for name in ("closed", "first.mov", "second.mov"):
        assert f"card/{name}" in outcome.output["error"]["message"]


def test_get_honors_the_umask_and_keeps_holes(client, tmp_path):
    card, copy = tmp_path / "card", tmp_path / "copy"
    (card / "clips").mkdir(parents=True)
    os.truncate(write_random_file(card / "clips/sparse.mov", 100), 64 * MIB + 70_000)
    for path in (card, *card.rglob("*")):
        path.chmod(0o777)
    link = client.run_command("put", card)["link"]
    subprocess.run(client.build_command("get", link, copy), umask=0o027, check=True)
    assert describe_tree(copy) == describe_tree(card)
    modes = {path.stat().st_mode & 0o777 for path in (copy, *copy.rglob("*"))}
    is_sparse = (copy / "clips/sparse.mov").stat().st_blocks * 512 < MIB
    assert (modes, is_sparse) == ({0o750}, True)


@needs_images
@pytest.mark.parametrize("file_system", ["exfat", "ext4", "ntfs"])
def test_ordinary_card_is_safe_to_erase_and_returns_identical(client, tmp_path, file_system):
    long_name = "夕" * (80 if file_system == "ext4" else 251)
    empty_paths = ["DCIM", "PRIVATE/M4ROOT/SUB", "PRIVATE/M4ROOT/THMBNL"]
    with mount_image(tmp_path / "drive", file_system) as image:
        card = image.mount_point / long_name
        for path in empty_paths:
            (card / path).mkdir(parents=True)
        save_card(client, card, ["PRIVATE/M4ROOT/CLIP/1.mov", f"{long_name}.mov"], MIB + 1)
        image.remount()
        assert client.run_command("put", image.mount_point, "--verify")["safe_to_erase"]
        result = client.run_command("put", card, "--verify", "--into", "Film")
        assert (result["safe_to_erase"], result["path"]) == (True, long_name)
        assert [item["path"] for item in result["empty_directories"]] == empty_paths
        location = f"Film/{long_name}"
        assert not client.run_command("get", location, image.mount_point / "copy")["renamed"]
        assert describe_tree(image.mount_point / "copy") == describe_tree(card)
        client.run_command("get", location, tmp_path / "copy")
        assert set(get_contents(tmp_path / "copy").values()) == set(get_contents(card).values())


@needs_images
@pytest.mark.parametrize("file_system", ["exfat", "ntfs"])
def test_refused_names_are_escaped_also_on_a_second_drive(client, tmp_path, file_system):
    card = tmp_path / "card"
    names = ["take 1:2/a?.mov", os.fsdecode(b"caf\xe9.mov"), ":" * 200 + ".mov"]
    with mount_image(tmp_path / "drive", file_system) as image:
        day = image.mount_point.name
        link = save_card(client, card, [f"{day}/{name}" for name in names], MIB + 1)
        for existing_count in (0, 3):
            result = client.run_command("get", link, image.mount_point.parent, "--update")
            assert (result["file_count"], result["existing_file_count"]) == (3, existing_count)
        assert set(get_contents(image.mount_point).values()) == set(get_contents(card).values())
        assert not list(image.mount_point.rglob(".larkspur-partial-*"))


def test_update_adds_files_below_a_bind_mount(client, tmp_path):
    card, copy, other = tmp_path / "card", tmp_path / "copy", tmp_path / "other"
    link = save_card(client, card, ["day/clips/a.mov"], 2 * MIB + 1)
    for path in (copy / "day", other):
        path.mkdir(parents=True)
    script = 'mount --bind "$0/other" "$0/copy/day" && exec "$@"'
    get = client.build_command("get", link, copy, "--update")
    run_json_command(["unshare", "--mount", "sh", "-c", script, tmp_path, *get]).require_success()
    assert describe_tree(other) == describe_tree(card / "day")


def test_sparse_file_fits_a_smaller_drive(client, tmp_path):
    clip = write_random_file(tmp_path / "clip.mov", MIB)
    os.truncate(clip, 64 * MIB)
    (tmp_path / "disk").mkdir()
    script = 'mount -t tmpfs -o size=4m none "$0/disk" && "$@" && cmp "$0/clip.mov" "$0/disk/copy"'
    link = client.run_command("put", clip)["link"]
    get = client.build_command("get", link, tmp_path / "disk/copy")
    subprocess.run(["unshare", "--mount", "sh", "-c", script, tmp_path, *get], check=True)
