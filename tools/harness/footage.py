"""Generates and compares test footage."""

import hashlib
import os
import random
import subprocess
from pathlib import Path

from harness.programs import IS_WINDOWS_CLIENT

MIB = 1 << 20
TIME_RESOLUTION_NS = 100 if IS_WINDOWS_CLIENT else 1


def write_random_file(path: Path, byte_count: int = 5000, seed: int | None = None) -> Path:
    """Writes incompressible bytes, which are new unless `seed` is given."""
    generate_bytes = os.urandom if seed is None else random.Random(seed).randbytes
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for offset in range(0, byte_count, 16 * MIB):
            file.write(generate_bytes(min(16 * MIB, byte_count - offset)))
    return path


def write_clips(root: Path, *relative_paths: str, size: int = 1000) -> Path:
    for relative_path in relative_paths:
        write_random_file(root / relative_path, size)
    return root


def write_video(path: Path, duration_s: int) -> Path:
    """Writes a 720p ProRes clip with sound."""
    inputs = ["-f", "lavfi", "-i", "testsrc2=size=1280x720:rate=24", "-f", "lavfi", "-i", "sine"]
    output = ["-t", str(duration_s), "-c:v", "prores", "-c:a", "pcm_s16le", str(path)]
    subprocess.run(["ffmpeg", "-nostdin", "-loglevel", "error", *inputs, *output], check=True)
    return path


def write_card(
    root: Path, file_count: int, max_frame_size: int, is_posix: bool = not IS_WINDOWS_CLIENT
) -> Path:
    """Writes a camera card: frames, sidecars, empty entries and unusual names.

    With `is_posix`, it also has symbolic links and names that Windows forbids.
    """
    generator = random.Random(file_count)
    (root / "MISC/empty").mkdir(parents=True)
    names = [b"-dash", "夕日.xml".encode(), b"n" * 255]
    if is_posix:
        names += [b"caf\xe9 \xff.txt", b"line\nbreak"]
        (root / "latest").symlink_to("CLIP000")
        (root / "dangling").symlink_to("nonexistent/target")
    for name in names:
        (root / "MISC" / os.fsdecode(name)).write_bytes(name)
    for index in range(file_count):
        max_size = (0, 2000, max_frame_size)[generator.choices(range(3), (1, 9, 10))[0]]
        path = root / f"CLIP{index // 500:03}" / f"frame{index:06}.dng"
        path.parent.mkdir(exist_ok=True)
        write_random_file(path, generator.randint(0, max_size))
        os.utime(path, ns=(0, generator.randrange(10**18, 17 * 10**17)))
    return root


def describe_tree(root: Path) -> dict[str, tuple[object, ...]]:
    """Maps each path under `root`, and `root` itself, to its type, content and time."""
    paths = [root]
    for directory, directory_names, file_names in os.walk(root):
        paths += [Path(directory, name) for name in directory_names + file_names]
    return {str(path.relative_to(root)): _describe_entry(path) for path in paths}


def _describe_entry(path: Path) -> tuple[object, ...]:
    if path.is_symlink():
        return ("link", path.readlink())
    modification_time = path.stat().st_mtime_ns // TIME_RESOLUTION_NS
    if path.is_dir():
        return ("directory", modification_time)
    with path.open("rb") as file:
        return ("file", modification_time, hashlib.file_digest(file, "sha256").hexdigest())


def count_wrong_blocks(actual: bytes, expected: bytes) -> int:
    """Compares the blocks of 4 KiB up to the size of `expected`."""
    return sum(
        actual[offset : offset + 4096] != expected[offset : offset + 4096]
        for offset in range(0, len(expected), 4096)
    )
