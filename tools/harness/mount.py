"""A link that is mounted as a file system."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.devnet import Client
from harness.programs import wait_until


@contextmanager
def mount_link(
    client: Client, link: str, directory: Path, *options: object
) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(client.build_command("mount", link, directory, *options)) as process:
        try:
            wait_until(directory.is_mount, 60, "the link is mounted")
            yield process
        finally:
            process.terminate()
    assert process.returncode == 0
    assert not directory.is_mount()
