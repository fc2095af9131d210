"""larkspur mount, with the programs that editors use."""

import errno
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.devnet import run_devnet
from harness.footage import MIB, describe_tree, write_card, write_random_file, write_video
from harness.fuse_drive import can_mount_drive
from harness.gateway import run_tool
from harness.mount import mount_link
from harness.programs import wait_until

pytestmark = pytest.mark.skipif(not can_mount_drive(), reason="needs root and /dev/fuse")


@pytest.fixture(scope="module")
def card(devnet, tmp_path_factory):
    root = write_card(tmp_path_factory.mktemp("mount") / "CARD", 900, 20_000)
    clip = write_video(root / "clip.mov", 3)
    run_tool(
        "ffmpeg",
        "-i",
        clip,
        "-c",
        "copy",
        "-f",
        "segment",
        "-segment_time",
        "1",
        root / "part%d.mov",
    )
    (root / "parts.txt").write_text("".join(f"file part{index}.mov\n" for index in range(3)))
    return root, devnet.client.run_command("put", root)["link"]


def test_mount_shows_the_tree_read_only(devnet, card, tmp_path):
    root, link = card
    with mount_link(devnet.client, link, tmp_path / "mount") as process:
        assert describe_tree(tmp_path / "mount") == describe_tree(root)
        with pytest.raises(OSError, match=f"Errno {errno.EROFS}"):
            (tmp_path / "mount/new").touch()
        assert not (tmp_path / "mount/absent").exists()
        assert link.encode() not in run_tool("cat", "/proc/mounts", f"/proc/{process.pid}/cmdline")
        run_tool("fusermount3", "-u", tmp_path / "mount")
        assert process.wait(30) == 0


def test_ffmpeg_reads_a_split_clip_and_threads_read_at_random(devnet, card, tmp_path):
    root, link = card
    with mount_link(devnet.client, link, tmp_path / "mount"):
        remote, local = (
            run_tool(
                "ffmpeg",
                "-f",
                "concat",
                "-i",
                base / "parts.txt",
                "-c",
                "copy",
                "-f",
                "framemd5",
                "-",
            )
            for base in (tmp_path / "mount", root)
        )
        assert remote == local
        content = (root / "clip.mov").read_bytes()
        offsets = random.Random(1).sample(range(len(content)), 200)
        with (tmp_path / "mount/clip.mov").open("rb") as file, ThreadPoolExecutor(8) as pool:
            parts = pool.map(lambda offset: os.pread(file.fileno(), 9000, offset), offsets)
            assert list(parts) == [content[offset : offset + 9000] for offset in offsets]


def test_mount_refuses_a_directory_with_files(devnet, card):
    root, link = card
    outcome = devnet.client.try_command("mount", link, root)
    assert "not an empty directory" in outcome.output["error"]["message"]


def test_outage_fails_reads_only_while_it_lasts(tmp_path):
    source = write_random_file(tmp_path / "clip", 3 * MIB)
    with run_devnet(tmp_path / "network", 5) as network:
        link = network.client.run_command("put", source)["link"]
        with mount_link(network.client, link, tmp_path / "mount", "--retry-for", 0):
            assert [path.name for path in (tmp_path / "mount").iterdir()] == ["clip"]
            network.run_command("down")
            with pytest.raises(OSError, match=f"Errno {errno.EIO}"):
                (tmp_path / "mount/clip").read_bytes()
            network.run_command("up")
            command = ["cmp", "--quiet", source, tmp_path / "mount/clip"]
            wait_until(lambda: subprocess.run(command).returncode == 0, 60, "the file is readable")
