"""`put --copy-to` and `put --update`, with real drives and kills."""

import random
import shutil
import subprocess
import time

import pytest

from harness.drive_image import can_mount_image, mount_image
from harness.footage import MIB, describe_tree, write_card, write_clips, write_random_file
from harness.fuse_drive import can_mount_drive, mount_drive
from harness.programs import IS_WINDOWS_CLIENT, wait_until
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

requires_images = pytest.mark.skipif(not can_mount_image(), reason="needs loop devices")


def describe_files(root, has_times=True):
    """Omits directories, and the history that a copy gets."""
    return {
        path: entry if has_times else entry[-1]
        for path, entry in describe_tree(root).items()
        if entry[0] != "directory" and not path.startswith("ascmhl/")
    }


def list_verified_flags(output):
    return [copy["is_verified"] for copy in output["copies"]]


def test_suggested_command_resumes_without_the_card(client, tmp_path):
    card = write_card(tmp_path / "A001", 20, MIB)
    expected_tree, expected_files = describe_tree(card), describe_files(card)
    directories = [tmp_path / name for name in ("ssd", "raid", "shuttle")]
    options = [word for directory in directories for word in ("--copy-to", directory)]
    command = client.build_command("put", *options, card, "--verify", "--bwlimit", "100K")
    with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
        try:
            assert any(b"card can be removed" in line for line in process.stderr)
            shutil.rmtree(card)
            [entry] = wait_until(lambda: client.run_command("ls")["entries"], 30, "it is listed")
        finally:
            process.kill()

    output = client.run_command(*entry["resume_arguments"])
    assert output["safe_to_erase"] and output["read_at"]
    assert list_verified_flags(output) == [True] * 3
    for directory in directories:
        assert describe_files(directory / "A001") == expected_files
    client.run_command("get", "A001", tmp_path / "fetched")
    assert describe_tree(tmp_path / "fetched") == expected_tree


def test_only_verification_says_safe_to_erase(client, tmp_path):
    card = write_clips(tmp_path / "A001", "a.mov", "b.mov")
    command = client.build_command("put", card, "--copy-to", tmp_path / "ssd")
    text = subprocess.check_output(command, text=True, stderr=subprocess.STDOUT)
    assert "Copied and verified" in text and "SAFE TO ERASE" not in text
    verdict = subprocess.check_output([*command, "--verify"], text=True).splitlines()[-1]
    assert verdict.startswith("SAFE TO ERASE") and "2 files" in verdict and "as read at" in verdict


def test_kills_at_random_points_repeat_no_payment(client, tmp_path):
    card = write_clips(tmp_path / "A001", "a.mov", "CLIPS/b.mov", size=20 * MIB)
    arguments = ("put", card, "--copy-to", tmp_path / "ssd", "--verify")
    balance = client.get_balance()
    generator = random.Random(1)
    for index in range(10):
        with client.start_command(*arguments) as process:
            time.sleep(generator.uniform(0, 0.05 * index))
            process.kill()
        if (tmp_path / "ssd/A001").exists():
            assert describe_files(tmp_path / "ssd/A001") == describe_files(card)
    assert client.run_command(*arguments)["safe_to_erase"]
    assert [path.name for path in (tmp_path / "ssd").iterdir()] == ["A001"]
    [entry] = client.run_command("ls")["entries"]
    assert entry["cost"] == balance - client.get_balance()


def test_update_keeps_one_upload(client, tmp_path):
    directory = write_clips(tmp_path / "Day03", "a.mov", "b.mov")
    client.run_command("put", directory, "--update")
    write_clips(directory, "b.mov", "c.mov")
    assert client.run_command("put", directory, "--update", "--dry-run")["bytes"] == 2000
    output = client.run_command("put", directory, "--update", "--verify")
    assert (output["added_file_count"], output["unchanged_file_count"]) == (2, 1)
    assert output["renamed"] == [{"path": "b.mov", "stored_path": "b (2).mov"}]
    assert [entry["name"] for entry in client.run_command("ls")["entries"]] == ["Day03"]


@requires_images
@pytest.mark.parametrize("file_system", ["exfat", "ext4", "ntfs"])
def test_copy_is_reread_from_its_device(client, tmp_path, file_system):
    card = write_clips(tmp_path / "A001", "CLIPS/a.mov", size=2 * MIB)
    with mount_image(tmp_path / "drive", file_system) as drive:
        arguments = ("put", card, "--copy-to", drive.mount_point)
        assert list_verified_flags(client.run_command(*arguments)) == [True]
        drive.remount()
        assert describe_files(drive.mount_point / "A001", False) == describe_files(card, False)
        drive.damage_content((card / "CLIPS/a.mov").read_bytes()[:64])
        outcome = client.try_command(*arguments)
        assert outcome.exit_status != 0 and list_verified_flags(outcome.output) == [False]


@requires_images
def test_card_is_reread_from_its_device(client, tmp_path):
    with mount_image(tmp_path / "drive", "ext4") as drive:
        clip = write_random_file(drive.mount_point / "A001/a.mov", MIB)
        drive.remount()
        drive.damage_content(clip.read_bytes()[:64])
        outcome = client.try_command("put", clip.parent, "--copy-to", tmp_path / "ssd")
    assert outcome.get_error_code() == "source_changed"
    assert "can be removed" not in outcome.stderr and not (tmp_path / "ssd/A001").exists()


@requires_images
def test_full_or_unmounted_drive_is_refused_at_once(client, tmp_path):
    card = write_clips(tmp_path / "A001", "a.mov", size=33 * MIB)
    with mount_image(tmp_path / "drive", "ext4") as drive:
        arguments = ("put", card, "--copy-to", drive.mount_point / "Film")
        assert client.try_command(*arguments).get_error_code() == "disk_full"
    # Wine shows a Linux mount point as an ordinary directory.
    assert IS_WINDOWS_CLIENT or client.try_command(*arguments).get_error_code() == "not_found"
    assert not list(drive.mount_point.iterdir()) and not client.run_command("ls")["entries"]


@pytest.mark.skipif(not can_mount_drive(), reason="needs FUSE")
def test_failing_drive_stops_neither_the_other_copy_nor_the_upload(client, tmp_path):
    card = write_clips(tmp_path / "A001", "a.mov", size=2 * MIB)
    with mount_drive(tmp_path / "drive") as drive:
        options = ("--copy-to", drive.mount_point, "--copy-to", tmp_path / "ssd", "--verify")
        with drive.fail_writes():
            outcome = client.try_command("put", card, *options)
        assert list_verified_flags(outcome.output) == [False, True]
        assert outcome.output["link"] and not outcome.output["safe_to_erase"]
        assert outcome.exit_status != 0 and "can be removed" not in outcome.stderr
        output = client.run_command("put", card, *options)
        assert list_verified_flags(output) == [True, True] and output["paid_chunk_count"] == 0


@requires_images
@pytest.mark.parametrize("paths", [("take 1:2.mov",), ("d/a.mov", "D/b.mov")])
def test_names_that_the_drive_cannot_store_are_refused(client, tmp_path, paths):
    card = write_clips(tmp_path / "A001", *paths)
    with mount_image(tmp_path / "drive", "exfat") as drive:
        outcome = client.try_command("put", card, "--copy-to", drive.mount_point)
        assert outcome.get_error_code() == "invalid_argument"
        assert paths[0].split("/")[0] in outcome.output["error"]["message"]
        assert not list(drive.mount_point.iterdir())


@requires_images
def test_cancelled_job_leaves_no_partial_copy(client, tmp_path):
    card = write_clips(tmp_path / "A001", "a.mov", size=33 * MIB)
    ssd = tmp_path / "ssd"
    with mount_image(tmp_path / "drive", "ext4") as drive, run_client_daemon(client):
        job_id = add_job(client, card, "--copy-to", ssd, "--copy-to", drive.mount_point)
        assert wait_for_state(client, job_id, "waiting")["error"]["code"] == "disk_full"
        assert list(ssd.iterdir())
        client.run_command("queue", "cancel", job_id)
        wait_until(lambda: not list(ssd.iterdir()), 30, "the staging directory is removed")
