"""Times the copy of `put --copy-to` against `cp -a`, `sync` and an uncached read of both trees.

The card and the drive are ext4 on loop devices, each over a FUSE file of limited rate. Needs root.
"""

import argparse
import multiprocessing
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from fusepy import FUSE

from harness.devnet import Client, run_devnet
from harness.faulty_disk import FaultyImage
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

# An idle device earns no credit, except for this much of the FUSE server's own latency.
MAX_CREDIT_S = 0.005
READ_SCRIPT = """
import mmap, os, pathlib, sys
buffer = mmap.mmap(-1, 8 << 20)
for path in sorted(pathlib.Path(sys.argv[1]).iterdir()):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    while os.readv(descriptor, [buffer]) == len(buffer):
        pass
    os.close(descriptor)
"""


class LimitedImage(FaultyImage):
    def __init__(self, image_path: Path, bytes_per_s: float) -> None:
        super().__init__(image_path, b"", image_path)
        self.bytes_per_s = bytes_per_s
        self.end_time = 0.0

    def wait_for_transfer(self, size: int) -> None:
        now = time.monotonic()
        self.end_time = max(self.end_time, now - MAX_CREDIT_S) + size / self.bytes_per_s
        if self.end_time > now:
            time.sleep(self.end_time - now)

    def read(self, path: str, size: int, offset: int, handle: int) -> bytes:
        self.wait_for_transfer(size)
        return super().read(path, size, offset, handle)

    def write(self, path: str, data: bytes, offset: int, handle: int) -> int:
        self.wait_for_transfer(len(data))
        return super().write(path, data, offset, handle)


def mount_device(stack: ExitStack, path: Path, size: int, bytes_per_s: float) -> Path:
    image, served = path.with_suffix(".image"), path.with_suffix(".fuse")
    path.mkdir()
    served.mkdir()
    options = "lazy_itable_init=0,lazy_journal_init=0"
    subprocess.run(["mkfs.ext4", "-q", "-E", options, image, f"{size // MIB}M"], check=True)
    multiprocessing.Process(
        target=FUSE,
        args=(LimitedImage(image, bytes_per_s), str(served)),
        kwargs={"foreground": True, "nothreads": True, "direct_io": True, "big_writes": True},
    ).start()
    wait_until(served.is_mount, 60, "the image is served")
    stack.callback(subprocess.call, ["umount", "--lazy", served])
    subprocess.run(["mount", "-o", "loop", served / "image", path], check=True)
    stack.callback(subprocess.call, ["umount", path])
    return path


def run_standard_tools(card: Path, drive: Path) -> None:
    subprocess.run(["cp", "-a", card, drive], check=True)
    subprocess.run(["sync", "--file-system", drive], check=True)
    roots = (card, drive / card.name)
    for reader in [subprocess.Popen(["python3", "-c", READ_SCRIPT, root]) for root in roots]:
        if reader.wait() != 0:
            raise RuntimeError("the uncached read failed")


def run_copy(client: Client, card: Path, drive: Path) -> None:
    command = client.build_command("put", card, "--copy-to", drive)
    with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
        is_copied = any(b"can be removed" in line for line in process.stderr or ())
        process.kill()
    if not is_copied:
        raise RuntimeError("the copy failed")


def time_copy(copy: Callable[[], None], card: Path, drive: Path) -> float:
    shutil.rmtree(drive / card.name, ignore_errors=True)
    for path in (card.parent, drive):
        subprocess.run(["umount", path], check=True)
        image = path.with_suffix(".fuse") / "image"
        subprocess.run(["mount", "-o", "loop", image, path], check=True)
    start_time = time.monotonic()
    copy()
    return time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=8)
    parser.add_argument("--file-size", type=int, default=256 * MIB)
    parser.add_argument("--bytes-per-s", type=float, default=300e6)
    parser.add_argument("--run-count", type=int, default=3)
    options = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        # The copy needs a home, but no running network.
        with run_devnet(directory / "network", 5) as network:
            client = network.client
        size = options.file_count * options.file_size * 2 + 512 * MIB
        card = mount_device(stack, directory / "card", size, options.bytes_per_s) / "A001"
        drive = mount_device(stack, directory / "drive", size, options.bytes_per_s)
        for index in range(options.file_count):
            write_random_file(card / f"{index:06}.mov", options.file_size)
        for _ in range(options.run_count):
            standard_s = time_copy(lambda: run_standard_tools(card, drive), card, drive)
            own_s = time_copy(lambda: run_copy(client, card, drive), card, drive)
            print(f"cp {standard_s:.2f} s, put {own_s:.2f} s, ratio {own_s / standard_s:.3f}")


if __name__ == "__main__":
    main()
