"""The bytes of an upload: the AES-CTR key stream of its key, so any range can be recomputed."""

import hashlib
import os
import subprocess
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from random import Random

from testbed.errors import RunError
from testbed.plan import Upload

BLOCK_SIZE = 1 << 20
AES_BLOCK_SIZE = 16
FILES_PER_DIRECTORY = 100


def generate_bytes(content_key: str, offset: int, length: int) -> Iterator[bytes]:
    counter, skipped_length = divmod(offset, AES_BLOCK_SIZE)
    cipher = f"-aes-{4 * len(content_key)}-ctr"
    command = ["openssl", "enc", cipher, "-K", content_key, "-iv", f"{counter:032x}"]
    command += ["-in", "/dev/zero", "-bufsize", "65536"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        assert process.stdout
        process.stdout.read(skipped_length)
        while length > 0:
            block = process.stdout.read(min(length, BLOCK_SIZE))
            if not block:
                raise RunError(f"{' '.join(command)}: status {process.wait()}")
            length -= len(block)
            yield block


def hash_range(content_key: str, offset: int, length: int) -> str:
    digest = hashlib.sha256()
    for block in generate_bytes(content_key, offset, length):
        digest.update(block)
    return digest.hexdigest()


def write_upload(upload: Upload, path: Path) -> None:
    """Writes one file or, as on a camera card, a tree of files of uneven sizes."""
    if upload.file_count == 1:
        with path.open("wb") as file:
            file.writelines(generate_bytes(upload.content_key, 0, upload.size))
        return
    random = Random(upload.content_key)
    cuts = sorted(random.randint(0, upload.size) for _ in range(upload.file_count - 1))
    blocks = generate_bytes(upload.content_key, 0, upload.size)
    buffer = bytearray()
    for index, (begin, end) in enumerate(pairwise([0, *cuts, upload.size])):
        while len(buffer) < end - begin:
            buffer += next(blocks)
        file_path = path / f"clip-{index // FILES_PER_DIRECTORY:03}" / f"frame-{index:06}.dng"
        file_path.parent.mkdir(parents=True, exist_ok=True)
        file_path.write_bytes(buffer[: end - begin])
        del buffer[: end - begin]


def hash_path(path: Path) -> str:
    """Returns a file's SHA-256 or, for a directory, that of its sorted names and their hashes."""
    if path.is_dir():
        lines = [os.fsencode(f"{hash_path(item)} {item.name}\n") for item in sorted(path.iterdir())]
        return hashlib.sha256(b"".join(lines)).hexdigest()
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
