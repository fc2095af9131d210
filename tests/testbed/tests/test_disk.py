"""The preloaded library, under Python programs that are killed as a power loss would kill them."""

import os
import signal
import sqlite3
import subprocess
import sys
import textwrap
import time
from random import Random

import pytest

from testbed.disk import Disk

PROLOGUE = """
import errno, os, sqlite3, sys, threading, time
file = os.open("file", os.O_RDWR | os.O_CREAT)
"""


@pytest.fixture
def disk(tmp_path, tools):
    return Disk(tmp_path / "data", tmp_path / "faults", tools)


def run_script(disk, script):
    """Returns the script's stderr, which is empty unless it raised an exception."""
    source = PROLOGUE + textwrap.dedent(script) + "\nos.kill(os.getpid(), 9)"
    result = subprocess.run(
        [sys.executable, "-c", source],
        cwd=disk.directory,
        env=os.environ | disk.get_environment(),
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode == -signal.SIGKILL or result.stderr
    return result.stderr


@pytest.mark.parametrize(
    "unsynced_write",
    [
        "os.write(file, b'lost')",
        "os.pwrite(file, b'overwritten', 2); os.pwrite(file, b'again', 0)",
        "os.writev(file, [b'lo', b'st'])",
        "os.ftruncate(file, 1)",
        "os.write(os.open('file', os.O_WRONLY), b'lost')",
        "os.write(os.open('file', os.O_WRONLY | os.O_APPEND), b'lost')",
    ],
)
def test_power_loss_keeps_only_synced_bytes(disk, unsynced_write):
    assert not run_script(disk, f"os.write(file, b'synced'); os.fdatasync(file); {unsynced_write}")
    assert (disk.directory / "file").read_bytes() != b"synced"
    assert disk.drop_unsynced_writes() > 0
    assert (disk.directory / "file").read_bytes() == b"synced"


def test_power_loss_zeroes_preallocated_space_and_follows_renames(disk):
    script = "os.posix_fallocate(file, 0, 8); os.write(file, b'lost'); os.rename('file', 'moved')"
    assert not run_script(disk, script)
    disk.drop_unsynced_writes()
    assert (disk.directory / "moved").read_bytes() == bytes(8)


def test_sync_does_not_cover_a_write_that_overlaps_it(disk):
    disk.set_faults(stalls_syncs=True)
    script = """
        os.write(file, b'synced')
        thread = threading.Thread(target=os.fsync, args=[file])
        thread.start()
        while 'nanosleep' not in open(f'/proc/self/task/{thread.native_id}/wchan').read():
            time.sleep(0.001)
        os.write(file, b'lost')
        os.write(os.open('../faults/control', os.O_WRONLY), bytes(20))
        thread.join()
    """
    assert not run_script(disk, script)
    assert disk.drop_unsynced_writes() == 1
    assert (disk.directory / "file").read_bytes() == b"synced"


@pytest.mark.parametrize(("synchronous", "expected_count"), [("FULL", 2), ("NORMAL", 1)])
def test_sqlite_keeps_exactly_its_durable_commits(disk, synchronous, expected_count):
    script = f"""
        database = sqlite3.connect('index.sqlite')
        database.executescript('''
            PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
            CREATE TABLE chunks (address); INSERT INTO chunks VALUES (1);
            PRAGMA synchronous = {synchronous}; INSERT INTO chunks VALUES (2);''')
    """
    assert not run_script(disk, script)
    disk.drop_unsynced_writes()
    rows = sqlite3.connect(disk.directory / "index.sqlite").execute("SELECT * FROM chunks")
    assert len(rows.fetchall()) == expected_count


@pytest.mark.parametrize(
    ("fault", "script", "message"),
    [
        ("is_full", "os.write(file, b'x')", "No space left"),
        ("is_full", "os.posix_fallocate(file, 0, 8)", "No space left"),
        ("is_full", "1 / os.statvfs('.').f_bavail", "ZeroDivisionError"),
        ("fails_writes", "os.pwrite(file, b'x', 0)", "Input/output error"),
        ("fails_writes", "os.fsync(file)", "Input/output error"),
        ("fails_reads", "os.pread(file, 1, 0)", "Input/output error"),
    ],
)
def test_fault_fails_the_call_until_it_is_lifted(disk, fault, script, message):
    disk.set_faults(**{fault: True})
    assert message in run_script(disk, script)
    assert not run_script(disk, "os.write(os.open('../outside', os.O_RDWR | os.O_CREAT), b'x')")
    disk.set_faults()
    assert not run_script(disk, script)


def test_slow_disk_delays_syncs(disk):
    disk.set_faults(delay_ms=500)
    start = time.monotonic()
    assert not run_script(disk, "os.fsync(file)")
    assert time.monotonic() - start >= 0.5


def test_corruption_hits_stored_bytes_only(disk):
    segment = disk.directory / "1.segment"
    segment.write_bytes(b"\1" * 100 + bytes(10000))
    (corruption,) = disk.corrupt_segments(1, Random(1))
    assert segment.read_bytes()[corruption["offset"]] == 0xFE
    assert segment.read_bytes()[100:] == bytes(10000)
