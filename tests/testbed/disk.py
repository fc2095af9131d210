"""Faults on a process's data directory. disk_faults/ has the library that is preloaded for them."""

import os
import shutil
import struct
from pathlib import Path
from random import Random
from typing import Any

from testbed.errors import RunError
from testbed.product import IDENTITY_FILE_NAME, SEGMENT_FILE_PATTERN
from testbed.segments import find_record_address
from testbed.system import run_program

CORRUPTION_LENGTH = 16


class Disk:
    def __init__(self, data_directory: Path, fault_directory: Path, tools: Path) -> None:
        self.directory = data_directory
        self._fault_directory = fault_directory
        self._tools = tools
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        (fault_directory / "undo").mkdir(parents=True, exist_ok=True)
        (fault_directory / "control").touch()
        self.set_faults()

    def get_environment(self) -> dict[str, str]:
        # The dynamic linker would ignore a missing library, and the faults would have no effect.
        library = (self._tools / "libtestbed-disk-faults.so").resolve(strict=True)
        return {
            "LD_PRELOAD": f"{library} {os.environ.get('LD_PRELOAD', '')}".strip(),
            "TESTBED_DATA_DIRECTORY": str(self.directory),
            "TESTBED_FAULT_DIRECTORY": str(self._fault_directory),
        }

    def set_faults(
        self,
        is_full: bool = False,
        fails_writes: bool = False,
        fails_reads: bool = False,
        stalls_syncs: bool = False,
        delay_ms: int = 0,
    ) -> None:
        """Writes the library's DiskControl in place, since the process has the file mapped."""
        control = struct.pack("5I", is_full, fails_writes, fails_reads, stalls_syncs, delay_ms)
        with (self._fault_directory / "control").open("r+b") as file:
            file.write(control)

    def drop_unsynced_writes(self) -> int:
        """The process must have exited. Returns the number of writes that were reverted."""
        program = self._tools / "testbed-power-loss"
        write_count = int(run_program(program, self.directory, self._fault_directory / "undo"))
        self.set_faults()
        return write_count

    def copy_to(self, destination: Path) -> None:
        destination.parent.mkdir(parents=True, exist_ok=True)
        run_program("cp", "--archive", "--sparse=always", self.directory, destination)

    def replace_with(self, source: Path) -> None:
        shutil.rmtree(self.directory)
        source.rename(self.directory)

    def wipe(self, keep_identity: bool) -> None:
        kept_paths = {self.directory / IDENTITY_FILE_NAME} if keep_identity else set()
        if not all(path.exists() for path in kept_paths):
            raise RunError(f"{self.directory} has no {IDENTITY_FILE_NAME}")
        for path in set(self.directory.iterdir()) - kept_paths:
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()

    def corrupt_segments(self, count: int, random: Random) -> list[dict[str, Any]]:
        """Inverts up to `count` short runs of stored bytes, and describes each."""
        paths = sorted(self.directory.glob(SEGMENT_FILE_PATTERN))
        # Preallocated space is zeros, and holds no replica.
        contents = {path: path.read_bytes().rstrip(b"\0") for path in paths}
        corruptions: list[dict[str, Any]] = []
        for path in random.choices(paths, k=count) if paths else []:
            with path.open("r+b") as file:
                if content := contents[path]:
                    offset = file.seek(random.randrange(len(content)))
                    file.write(
                        bytes(b ^ 0xFF for b in content[offset : offset + CORRUPTION_LENGTH])
                    )
                    name = str(path.relative_to(self.directory))
                    ends = (offset, offset + CORRUPTION_LENGTH - 1)
                    addresses = [find_record_address(content, end) for end in ends]
                    corruptions.append({"file": name, "offset": offset, "addresses": addresses})
        return corruptions
