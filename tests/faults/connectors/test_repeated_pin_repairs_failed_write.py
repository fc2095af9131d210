"""A `pin` that succeeds after a failed one has written every chunk to the cache's drive.

The cache is ext4 on a loop device, whose image answers one write of one chunk with EIO. Linux
reports that to one fsync, and then keeps the unwritten pages as clean ones. In the control, the
drive is mounted again between the two commands, which drops those pages.
"""

import hashlib
import os
from http.client import IncompleteRead

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.faulty_disk import serve_unwritable_image, start_image_server
from harness.footage import MIB, write_random_file
from harness.gateway import serve_link
from harness.programs import run_tool

CLIP_SIZE = 8 * MIB
IMAGE_SIZE = 100 * MIB


def list_pinned_files(cache_directory):
    return sorted(cache_directory.glob("larkspur-chunks-1/*-pinned/*"))


def find_chunk_marker(client, link, cache_directory):
    """Returns the first bytes of one full chunk, as a cache stores it."""
    client.run_command("pin", link, "--cache-dir", cache_directory)
    paths = [path for path in list_pinned_files(cache_directory) if path.stat().st_size == MIB]
    marker = paths[0].read_bytes()[:32]
    client.run_command("unpin", link)
    return marker


def test_repeated_pin_repairs_failed_write(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    clip = write_random_file(directory / "card/clip.mov", CLIP_SIZE)
    link = client.run_command("put", clip.parent)["link"]
    marker = find_chunk_marker(client, link, directory / "first_cache")
    image_path, fault_path = directory / "image", directory / "fault"
    fuse_directory, drive = directory / "fuse", directory / "drive"
    fuse_directory.mkdir()
    drive.mkdir()
    image_path.touch()
    os.truncate(image_path, IMAGE_SIZE)
    run_tool("mkfs.ext4", "-q", "-b", 4096, "-m", 0, image_path)
    start_image_server(
        stack, serve_unwritable_image, fuse_directory, image_path, marker, fault_path
    )
    run_tool("mount", "-o", "loop", fuse_directory / "image", drive)
    stack.callback(run_tool, "umount", drive)

    def remount_drive():
        run_tool("umount", drive)
        run_tool("mount", "-o", "loop", fuse_directory / "image", drive)

    fault_path.touch()
    first_outcome = client.try_command("pin", link, "--cache-dir", drive / "cache")
    require_condition(not fault_path.exists(), "one write has failed")
    if IS_CONTROL:
        remount_drive()
    second_outcome = client.try_command("pin", link, "--cache-dir", drive / "cache")
    remount_drive()

    damaged_count = sum(
        hashlib.sha256(path.read_bytes()).hexdigest() != path.name
        for path in list_pinned_files(drive / "cache")
    )
    network.stop_nodes()
    with serve_link(client, clip.parent, link, "--retry-for", "3s") as site:
        try:
            is_playable = site.send_request("/clip.mov?format=raw")[2] == clip.read_bytes()
        except IncompleteRead:
            is_playable = False
    assert_no_bug(
        second_outcome.exit_status == 0 and not is_playable,
        f"first pin: {describe_outcome(first_outcome)}; second: "
        f"{describe_outcome(second_outcome)}; "
        f"{damaged_count} pinned chunks are damaged; the clip plays offline: {is_playable}",
    )
