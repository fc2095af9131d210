"""On a share without hard links, a `get` that stops at any step of a rename overwrites nothing.

Two FUSE mounts of one directory stand for two computers. The first blocks at one step.
"""

import errno
import multiprocessing
import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.devnet import Client, run_devnet
from harness.footage import write_random_file
from harness.fuse_drive import FILES_NAME, FUSE, DriveOperations, FuseOSError
from harness.programs import wait_until

STEPS = ["create", "rename"]


class BlockingShare(DriveOperations):
    """At `blocked_step`, creates the file `gate` and waits until that is removed."""

    def __init__(self, share: Path, blocked_step: str | None) -> None:
        super().__init__(share)
        self.gate, self.blocked_step = share / "gate", blocked_step

    def pass_step(self, step: str) -> None:
        if step == self.blocked_step:
            self.gate.touch()
            wait_until(lambda: not self.gate.exists(), 120, "the gate is removed")

    def link(self, _new_path: str, _old_path: str) -> None:
        raise FuseOSError(errno.EPERM)

    def create(self, path: str, mode: int) -> int:
        if path == "/clip.mov":
            self.pass_step("create")
        return os.open(self.resolve_path(path), os.O_RDWR | os.O_CREAT | os.O_EXCL, mode)

    def rename(self, old_path: str, new_path: str) -> None:
        self.pass_step("rename")
        super().rename(old_path, new_path)


def mount_share(mount_point: Path, blocked_step: str | None = None) -> multiprocessing.Process:
    share = mount_point.parent / "share"
    (share / FILES_NAME).mkdir(parents=True, exist_ok=True)
    mount_point.mkdir()
    arguments, options = (
        (BlockingShare(share, blocked_step), str(mount_point)),
        {"foreground": True},
    )
    server = multiprocessing.Process(target=FUSE, args=arguments, kwargs=options, daemon=True)
    server.start()
    wait_until(mount_point.is_mount, 60, "the share is mounted")
    return server


def start_blocked_get(stack: ExitStack, directory: Path) -> tuple[Client, subprocess.Popen[bytes]]:
    """Saves the files "a" and "b", and fetches "a" through the mount "first"."""
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    client.run_command("put", *(write_random_file(directory / name) for name in "ab"))
    process = client.start_command("get", "a", directory / "first/clip.mov")
    wait_until((directory / "share/gate").exists, 60, "the first get is blocked")
    mount_share(directory / "second")
    return client, process


def read_share(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in (directory / "share" / FILES_NAME).iterdir()}


@pytest.mark.parametrize("step", STEPS)
def test_paused_get_overwrites_no_other_get(stack: ExitStack, directory: Path, step: str) -> None:
    mount_share(directory / "first", step)
    client, process = start_blocked_get(stack, directory)
    statuses = {"b": client.try_command("get", "b", directory / "second/clip.mov").exit_status}
    (directory / "share/gate").unlink()
    statuses["a"] = process.wait(60)
    (name,) = (name for name, status in statuses.items() if status == 0)
    assert read_share(directory)["clip.mov"] == (directory / name).read_bytes()


@pytest.mark.parametrize("step", STEPS)
def test_paused_get_overwrites_no_other_program(
    stack: ExitStack, directory: Path, step: str
) -> None:
    mount_share(directory / "first", step)
    _, process = start_blocked_get(stack, directory)
    command = ["dd", "conv=excl", "if=b", "of=second/clip.mov"]
    statuses = {"b": subprocess.run(command, cwd=directory).returncode}
    (directory / "share/gate").unlink()
    statuses["a"] = process.wait(60)
    (name,) = (name for name, status in statuses.items() if status == 0)
    assert read_share(directory)["clip.mov"] == (directory / name).read_bytes()


@pytest.mark.parametrize("step", STEPS)
def test_get_resumes_after_a_disconnection(stack: ExitStack, directory: Path, step: str) -> None:
    server = mount_share(directory / "first", step)
    client, process = start_blocked_get(stack, directory)
    server.kill()
    process.wait(60)
    expected, copy = (directory / "a").read_bytes(), directory / "second/clip.mov"
    # Only a disconnection between the reservation and the rename leaves a file, an empty one.
    assert read_share(directory).get(copy.name) == {"create": None, "rename": b""}[step]
    client.run_command("get", "a", copy)
    assert read_share(directory) == {"clip.mov": expected}
