"""Disks that have a bad sector, or that another program keeps full."""

import contextlib
import errno
import multiprocessing
import os
import stat
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from fusepy import FUSE, FuseOSError, Operations

from harness.footage import MIB
from harness.programs import wait_until


class FaultyImage(Operations):  # type: ignore[misc]
    """Serves `image_path` as the file /image. `marker` identifies the faulty sector."""

    def __init__(self, image_path: Path, marker: bytes, fault_path: Path) -> None:
        self.descriptor = os.open(image_path, os.O_RDWR)
        self.marker = marker
        self.fault_path = fault_path

    def getattr(self, path: str, handle: int | None = None) -> dict[str, int]:
        if path == "/":
            return {"st_mode": stat.S_IFDIR | 0o700, "st_nlink": 2}
        if path != "/image":
            raise FuseOSError(errno.ENOENT)
        size = os.fstat(self.descriptor).st_size
        return {"st_mode": stat.S_IFREG | 0o600, "st_nlink": 1, "st_size": size}

    def read(self, path: str, size: int, offset: int, handle: int) -> bytes:
        return os.pread(self.descriptor, size, offset)

    def write(self, path: str, data: bytes, offset: int, handle: int) -> int:
        return os.pwrite(self.descriptor, data, offset)


class _UnreadableImage(FaultyImage):
    def read(self, path: str, size: int, offset: int, handle: int) -> bytes:
        data = super().read(path, size, offset, handle)
        if self.marker in data:
            self.fault_path.touch()
            raise FuseOSError(errno.EIO)
        return data


class _UnwritableImage(FaultyImage):
    def write(self, path: str, data: bytes, offset: int, handle: int) -> int:
        if self.marker in data and self.fault_path.exists():
            self.fault_path.unlink()
            raise FuseOSError(errno.EIO)
        return super().write(path, data, offset, handle)


def serve_unreadable_image(
    mount_point: Path, image_path: Path, marker: bytes, fault_path: Path
) -> None:
    """Each read that contains `marker` fails, and creates `fault_path`."""
    image = _UnreadableImage(image_path, marker, fault_path)
    FUSE(image, str(mount_point), foreground=True, nothreads=True, direct_io=True)


def serve_unwritable_image(
    mount_point: Path, image_path: Path, marker: bytes, fault_path: Path
) -> None:
    """If `fault_path` exists, a write that contains `marker` fails, and removes it."""
    image = _UnwritableImage(image_path, marker, fault_path)
    FUSE(image, str(mount_point), foreground=True, nothreads=True, big_writes=True)


def mount_small_disk(mount_point: Path) -> None:
    """Mounts 100 MiB of ext4 without reserved blocks, until the mount namespace ends."""
    script = """
        truncate -s 100M "$0.image"; mkfs.ext4 -q -b 4096 -m 0 "$0.image"
        mkdir "$0"; mount -o loop "$0.image" "$0"
    """
    subprocess.run(["sh", "-ec", script, mount_point], check=True)


def fill_disk(path: Path, retry_interval_s: float | None) -> None:
    """Grows `path` until the disk is full. With `retry_interval_s`, it keeps the disk full."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    while True:
        for size in (MIB, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, size)
        if retry_interval_s is None:
            return
        time.sleep(retry_interval_s)


def mount_tmpfs(path: Path, options: str) -> Path:
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)
    return path


def start_image_server(
    stack: ExitStack, serve_image: Callable[..., None], mount_point: Path, *arguments: object
) -> None:
    """Runs `serve_image` in a process that ends with `stack`, and waits for its mount."""
    server = multiprocessing.Process(target=serve_image, args=(mount_point, *arguments))
    server.start()
    stack.callback(server.join)
    stack.callback(server.terminate)
    wait_until(mount_point.is_mount, 30, "the image is served")


def list_blocked_files(pid: int) -> list[str]:
    """Returns the paths of the open files for which a thread waits on a frozen disk."""
    paths = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        if "percpu_rwsem" in (task / "wchan").read_text():
            descriptor = int((task / "syscall").read_text().split()[1], 16)
            paths.append(os.path.realpath(f"/proc/{pid}/fd/{descriptor}"))
    return paths
