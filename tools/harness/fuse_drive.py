"""A FUSE file system that behaves like an exFAT drive: it ignores the case of names but keeps it.

It stores its files in a backing directory and appends each sync and rename to `EVENTS_NAME` there.
While `FAILURE_NAME` exists there, it loses every write and reports that when the file is closed.
While `SHARE_NAME` exists there, it refuses permission bits as an SMB share does.
While `BAD_SECTOR_NAME` exists there, a read of the byte at the offset in that file fails.
"""

import errno
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from fusepy import FUSE, FuseOSError, Operations

from harness.programs import REPOSITORY, wait_until

FILES_NAME = "files"
EVENTS_NAME = "events"
FAILURE_NAME = "failure"
SHARE_NAME = "share"
BAD_SECTOR_NAME = "bad_sector"
STAT_FIELDS = ("st_mode", "st_nlink", "st_size", "st_uid", "st_gid")


class DriveOperations(Operations):  # type: ignore[misc]
    """The method names and parameters are those of libfuse."""

    use_ns = True

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.failed_handles: set[int] = set()

    def resolve_path(self, path: str) -> Path:
        resolved = self.directory / FILES_NAME
        for name in Path(path).parts[1:]:
            matches = (child for child in resolved.iterdir() if child.name.lower() == name.lower())
            resolved = next(matches, resolved / name)
        return resolved

    def record_event(self, *words: str) -> None:
        with (self.directory / EVENTS_NAME).open("a") as events:
            print(*words, file=events)

    def getattr(self, path: str, handle: int | None = None) -> dict[str, int]:
        status = self.resolve_path(path).lstat()
        return {field: getattr(status, field) for field in STAT_FIELDS} | {
            "st_mtime": status.st_mtime_ns
        }

    def readdir(self, path: str, handle: int) -> list[str]:
        return [child.name for child in self.resolve_path(path).iterdir()]

    def mkdir(self, path: str, mode: int) -> None:
        self.resolve_path(path).mkdir(mode)

    def rmdir(self, path: str) -> None:
        self.resolve_path(path).rmdir()

    def unlink(self, path: str) -> None:
        self.resolve_path(path).unlink()

    def rename(self, old_path: str, new_path: str) -> None:
        self.record_event("rename", old_path, new_path)
        self.resolve_path(old_path).rename(self.resolve_path(new_path))

    def chmod(self, path: str, mode: int) -> None:
        if (self.directory / SHARE_NAME).exists():
            raise FuseOSError(errno.EOPNOTSUPP)
        self.resolve_path(path).chmod(mode)

    def utimens(self, path: str, times: tuple[int, int]) -> None:
        os.utime(self.resolve_path(path), ns=times)

    def truncate(self, path: str, size: int, handle: int | None = None) -> None:
        os.truncate(self.resolve_path(path), size)

    def open(self, path: str, flags: int) -> int:
        return os.open(self.resolve_path(path), flags)

    def create(self, path: str, mode: int) -> int:
        return os.open(self.resolve_path(path), os.O_RDWR | os.O_CREAT, mode)

    def read(self, path: str, size: int, offset: int, handle: int) -> bytes:
        fault = self.directory / BAD_SECTOR_NAME
        if fault.exists() and offset <= int(fault.read_text()) < offset + size:
            raise FuseOSError(errno.EIO)
        return os.pread(handle, size, offset)

    def write(self, path: str, data: bytes, offset: int, handle: int) -> int:
        if not (self.directory / FAILURE_NAME).exists():
            return os.pwrite(handle, data, offset)
        self.failed_handles.add(handle)
        return len(data)

    def flush(self, path: str, handle: int) -> None:
        if handle in self.failed_handles:
            raise FuseOSError(errno.EIO)

    def release(self, path: str, handle: int) -> None:
        self.failed_handles.discard(handle)
        os.close(handle)

    def fsync(self, path: str, is_data_only: int, handle: int) -> None:
        self.record_event("sync", path)

    fsyncdir = fsync


@dataclass(frozen=True)
class Drive:
    mount_point: Path
    backing_directory: Path
    process_id: int

    @contextmanager
    def suspend_requests(self) -> Iterator[None]:
        """Each access hangs meanwhile, as on a share whose server is gone."""
        os.kill(self.process_id, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.process_id, signal.SIGCONT)

    def list_events(self) -> list[list[str]]:
        lines = (self.backing_directory / EVENTS_NAME).read_text().splitlines()
        return [line.split() for line in lines]

    def refuse_permissions(self) -> None:
        (self.backing_directory / SHARE_NAME).touch()

    @contextmanager
    def fail_reads(self, offset: int) -> Iterator[None]:
        (self.backing_directory / BAD_SECTOR_NAME).write_text(str(offset))
        yield
        (self.backing_directory / BAD_SECTOR_NAME).unlink()

    @contextmanager
    def fail_writes(self) -> Iterator[None]:
        (self.backing_directory / FAILURE_NAME).touch()
        yield
        (self.backing_directory / FAILURE_NAME).unlink()


def can_mount_drive() -> bool:
    """Containers often lack the device, or the capability to mount."""
    return (
        os.access("/dev/fuse", os.R_OK | os.W_OK)
        and subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode == 0
    )


@contextmanager
def mount_drive(directory: Path) -> Iterator[Drive]:
    mount_point, backing_directory = directory / "mount", directory / "backing"
    mount_point.mkdir(parents=True)
    (backing_directory / FILES_NAME).mkdir(parents=True)
    command = [sys.executable, "-m", __name__, str(backing_directory), str(mount_point)]
    with subprocess.Popen(command, cwd=REPOSITORY / "tools") as process:
        try:
            wait_until(mount_point.is_mount, 60, "the drive is mounted")
            yield Drive(mount_point, backing_directory, process.pid)
        finally:
            process.terminate()


if __name__ == "__main__":
    FUSE(DriveOperations(Path(sys.argv[1])), sys.argv[2], foreground=True, nothreads=True)
