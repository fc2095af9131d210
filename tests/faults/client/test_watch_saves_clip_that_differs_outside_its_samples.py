"""Two exFAT cards have clips with equal names, sizes and times, which differ in one byte."""

import os
import subprocess

from harness.cards import fetch_contents, invert_byte, mount_volume, start_devnet, unmount_volume
from harness.drive_image import mount_image
from harness.footage import MIB, write_random_file
from harness.upload_queue import run_client_daemon, wait_for_state


def test_watch_saves_clip_that_differs_outside_its_samples(stack, directory):
    client = start_devnet(stack, directory).client
    cards = [stack.enter_context(mount_image(directory / name, "exfat")) for name in "AB"]
    contents = set()
    for card in cards:
        clip = write_random_file(card.mount_point / "TAKE001.wav", 2 * MIB, seed=1)
        if contents:
            invert_byte(clip, MIB // 2)
        os.utime(clip, (10**9, 10**9))
        contents.add(clip.read_bytes())
        card.remount()
    reader = directory / "Ingest/CARD"
    stack.callback(subprocess.run, ["umount", "--lazy", reader])
    mount_volume(cards[0].mount_point, reader)
    client.run_command("watch", "add", reader.parent, "--into", "Film", "--settle", "1s")
    with run_client_daemon(client):
        wait_for_state(client, "1", "saved")
    unmount_volume(reader)
    mount_volume(cards[1].mount_point, reader)
    with run_client_daemon(client):
        wait_for_state(client, "2", "saved")
    assert fetch_contents(client, "Film", directory / "output") == contents
