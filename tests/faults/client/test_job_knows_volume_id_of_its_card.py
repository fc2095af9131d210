"""On Linux, a job tells cards with equal files apart by their volume ids.

A job or watch that was added without an id, as by each earlier release, still takes its card.
"""

import os
import subprocess
from pathlib import Path

from harness.cards import check_job, mount_volume, start_devnet, unmount_volume
from harness.drive_image import mount_image
from harness.footage import MIB, write_random_file
from harness.programs import run_tool
from harness.upload_queue import add_job, list_jobs, run_client_daemon, wait_for_state


def mount_card(stack, directory):
    card = stack.enter_context(mount_image(directory, "ext4"))
    os.utime(write_random_file(card.mount_point / "TAKES/take.wav", MIB, 1), (10**9, 10**9))
    return card


def publish_volume_ids(stack, directory, cards):
    """Does what udev does, in a /dev that only this test's mount namespace has."""
    devices = [Path(card.mount_command[-2]) for card in cards]
    (directory / "disk/by-uuid").mkdir(parents=True)
    for path in (Path("/dev/null"), Path("/dev/urandom"), *devices):
        (directory / path.name).touch()
        run_tool("mount", "--bind", path, directory / path.name)
        stack.callback(subprocess.run, ["umount", "--lazy", directory / path.name])
    for device in devices:
        (directory / f"disk/by-uuid/id-of-{device.name}").symlink_to(f"../../{device.name}")
    run_tool("mount", "--rbind", directory, "/dev")
    stack.callback(subprocess.run, ["umount", "--lazy", "/dev"])


def test_job_waits_beside_equal_card_with_another_volume_id(stack, directory):
    client = start_devnet(stack, directory).client
    cards = [mount_card(stack, directory / name) for name in "AB"]
    publish_volume_ids(stack, directory / "dev", cards)
    reader = directory / "CARD"
    stack.callback(subprocess.run, ["umount", "--lazy", reader])

    def insert_card(card):
        unmount_volume(reader)
        mount_volume(card.mount_point / "TAKES", reader)

    mount_volume(cards[0].mount_point / "TAKES", reader)
    job_id = add_job(client, reader)
    insert_card(cards[1])
    with run_client_daemon(client):
        assert "another card" in wait_for_state(client, job_id, "waiting")["error"]["message"]
        insert_card(cards[0])
        wait_for_state(client, job_id, "saved")


def test_job_and_watch_without_volume_id_still_match(stack, directory):
    client = start_devnet(stack, directory).client
    card, drive = (mount_card(stack, directory / name) for name in ("A", "ssd"))
    source = card.mount_point / "TAKES"
    client.run_command("watch", "add", source, "--into", "Watched", "--settle", "0s")
    with run_client_daemon(client):
        wait_for_state(client, "1", "saved")
    arguments = (source, "--verify", "--copy-to", drive.mount_point / "copies")
    job_id = add_job(client, *arguments)

    publish_volume_ids(stack, directory / "dev", [card, drive])
    assert add_job(client, *arguments) == job_id
    with run_client_daemon(client):
        job = wait_for_state(client, job_id, "saved")
        assert job["is_copied"] and check_job(client, job_id)
        write_random_file(source / "later.wav")
        assert wait_for_state(client, "3", "saved")["file_count"] == 1
    assert len(list_jobs(client)) == 3
