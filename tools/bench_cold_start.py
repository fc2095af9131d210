"""Counts the block requests of a node's start after a crash, and of a rebuild of its index.

The stores are synthetic, because real ones would need 4 KiB for each chunk. Run it as root, in
`unshare --net --mount`.
"""

import argparse
import hashlib
import itertools
import json
import os
import random
import shutil
import sqlite3
import struct
import subprocess
import tempfile
import time
import zlib
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from harness.fault_network import BALANCE, FaultNetwork, wait_for_active_nodes
from harness.footage import MIB, write_random_file
from harness.formats import write_state_file
from harness.measurement import get_cpu_seconds, get_memory_mib
from harness.programs import Json, run_program

BLOCK_SIZE = 4096
RECORDS_PER_SEGMENT = 1021
NODE_COUNT = 3
# ext4 keeps more than four extents in a block of their own, as it does for any file of 1 GiB.
EXTENT_COUNT = 5
# Only the addresses below this have records, and the scrubber does not get past them.
MIN_SYNTHETIC_ADDRESS = b"\x04"
REAL_RECORD_COUNT = 8000
VERSION_3_SCHEMA = """
    CREATE TABLE segments (id INTEGER PRIMARY KEY, indexed_size INTEGER NOT NULL, checksum INTEGER);
    CREATE TABLE chunks (
      address BLOB PRIMARY KEY, segment_id INTEGER NOT NULL, offset INTEGER NOT NULL,
      proof_size INTEGER NOT NULL, payload_size INTEGER NOT NULL,
      payment_unix_time_s INTEGER NOT NULL DEFAULT 0) WITHOUT ROWID;
    CREATE TABLE garbage (
      address BLOB NOT NULL, segment_id INTEGER, offset INTEGER, proof_size INTEGER NOT NULL,
      payload_size INTEGER NOT NULL, PRIMARY KEY (segment_id, offset)) WITHOUT ROWID;
    PRAGMA user_version = 3; PRAGMA application_id = 3"""

Row = tuple[bytes, int, int, int, int, int]


def mount_new_disk(stack: ExitStack, path: Path) -> None:
    path.mkdir()
    options = ["-q", "-N", "80000", "-E", "lazy_itable_init=0,lazy_journal_init=1"]
    subprocess.run(["mkfs.ext4", *options, f"{path}.image", "4G"], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", f"{path}.image", path], check=True)
    stack.callback(lambda: subprocess.run(["umount", "--lazy", path], check=True))
    (path / "lost+found").rmdir()


def read_disk_counters(path: Path) -> dict[str, int]:
    device = path.stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    fields = list(map(int, statistics.read_text().split()))
    return {
        "read_count": fields[0],
        "read_mib": fields[2] >> 11,
        "write_count": fields[4],
        "written_mib": fields[6] >> 11,
    }


@contextmanager
def count_cold_requests(path: Path) -> Iterator[Json]:
    subprocess.run(["umount", path], check=True)
    subprocess.run(["mount", "-o", "loop", f"{path}.image", path], check=True)
    initial_counters = read_disk_counters(path)
    figures: Json = {}
    yield figures
    for name, value in read_disk_counters(path).items():
        figures[name] = value - initial_counters[name]


def write_real_segment(chunks: Path) -> list[Row]:
    rows: list[Row] = []
    with (chunks / f"{0:016x}.segment").open("wb") as file:
        for number in itertools.takewhile(
            lambda _: len(rows) < REAL_RECORD_COUNT, itertools.count()
        ):
            payload = number.to_bytes(8)
            if (address := hashlib.sha256(payload).digest()) < MIN_SYNTHETIC_ADDRESS:
                rows.append((address, 0, file.tell(), 0, len(payload), 0))
                fields = struct.pack(">HHI", 1, 0, len(payload)) + address
                checksum = hashlib.sha256(file.tell().to_bytes(16) + fields).digest()[:16]
                file.write((b"LKCH" + checksum + fields + payload).ljust(BLOCK_SIZE, b"\0"))
    return rows


def write_synthetic_segment(chunks: Path, segment_id: int) -> list[Row]:
    with (chunks / f"{segment_id:016x}.segment").open("wb") as file:
        for index in range(EXTENT_COUNT):
            os.pwrite(file.fileno(), b"x" * BLOCK_SIZE, (1 << 29) + 2 * index * BLOCK_SIZE)
    addresses = (random.randbytes(32) for _ in itertools.count())
    synthetic = (address for address in addresses if address >= MIN_SYNTHETIC_ADDRESS)
    columns = (segment_id, 1 << 29, 170, 200, 1_700_000_000)
    return [(address, *columns) for address in itertools.islice(synthetic, RECORDS_PER_SEGMENT)]


def create_aged_store(chunks: Path, chunk_count: int, page_size: int) -> None:
    """Inserts the rows in random order, which scatters the pages as years of uploads do."""
    with closing(sqlite3.connect(chunks / "index.sqlite")) as database:
        database.executescript(
            f"PRAGMA page_size = {page_size}; PRAGMA journal_mode = OFF;"
            f"PRAGMA cache_size = -1500000; {VERSION_3_SCHEMA}"
        )
        for index in range(1 + chunk_count // RECORDS_PER_SEGMENT):
            segment_id = random.getrandbits(63) if index else 0
            rows = (
                write_synthetic_segment(chunks, segment_id) if index else write_real_segment(chunks)
            )
            size = (chunks / f"{segment_id:016x}.segment").stat().st_size
            checksum = size + sum(zlib.crc32(struct.pack(">32s5Q", *row)) for row in rows)
            database.executemany("INSERT INTO chunks VALUES (?, ?, ?, ?, ?, ?)", rows)
            database.execute("INSERT INTO segments VALUES (?, ?, ?)", (segment_id, size, checksum))
            (chunks / f"{segment_id:016x}.table").touch()
        database.commit()


def measure_start(
    stack: ExitStack, directory: Path, chunk_count: int, page_size: int, band_count: int
) -> Json:
    mount_new_disk(stack, disk := directory / "node0")
    network = FaultNetwork(directory, stack)
    network.start_ledgers()
    network.add_custom_nodes([("--capacity", "20T", "--positions", band_count)] * NODE_COUNT)
    network.stop_nodes()
    for index in range(NODE_COUNT):
        data_directory = network.get_data_directory(index)
        shutil.rmtree(data_directory / "chunks")
        if index == 0:
            (disk / "chunks").mkdir()
            create_aged_store(disk / "chunks", chunk_count, page_size)
        else:
            subprocess.run(["cp", "-a", disk / "chunks", data_directory], check=True)
        write_state_file(
            data_directory / "state/scrubber", bytes(32) + int(time.time()).to_bytes(8)
        )
    for node in network.nodes:
        node.start()
    wait_for_active_nodes(network, 1200)
    time.sleep(30)
    # The crash finds the slots of these chunks unsaved.
    source = write_random_file(directory / "clip", 4 * MIB)
    network.create_client("client", BALANCE).run_command("put", source, "--max-price", 1000)
    time.sleep(1)
    network.stop_nodes([0])
    figures = {"start": measure_activation(network)}
    time.sleep(30)
    cpu_s = get_cpu_seconds([network.nodes[0].pid])
    time.sleep(30)
    figures["idle"] = {
        "cpu_s_per_minute": round(2 * (get_cpu_seconds([network.nodes[0].pid]) - cpu_s), 2)
    }
    # The node then ranks all chunks, as it does if many siblings have changed meanwhile.
    network.stop_nodes([0])
    (disk / "state/slots").unlink(missing_ok=True)
    figures["start_without_slots"] = measure_activation(network)
    return figures


def measure_activation(network: FaultNetwork) -> Json:
    with count_cold_requests(network.get_data_directory(0)) as figures:
        network.nodes[0].start()
        wait_for_active_nodes(network, 1200)
        figures["cpu_s"] = round(get_cpu_seconds([network.nodes[0].pid]), 2)
        figures["peak_rss_mib"] = round(get_memory_mib(network.nodes[0].pid, "VmHWM"))
    return figures


def measure_rebuild(stack: ExitStack, directory: Path, chunk_count: int) -> Json:
    """All segments are links to one file, so add one request for the extents of each."""
    mount_new_disk(stack, disk := directory / "store")
    size = (disk / "records").write_bytes(b"x" * RECORDS_PER_SEGMENT * BLOCK_SIZE)
    for _ in range(chunk_count // RECORDS_PER_SEGMENT):
        segment_id = random.randbytes(8)
        os.link(disk / "records", disk / f"{segment_id.hex()}.segment")
        body = struct.pack(">HQ", 1, size) + b"".join(
            struct.pack(">QHIQ", offset, 170, 200, 1_700_000_000) + random.randbytes(32)
            for offset in range(0, size, BLOCK_SIZE)
        )
        header = hashlib.sha256(segment_id + body).digest() + len(body).to_bytes(4)
        (disk / f"{segment_id.hex()}.table").write_bytes(header + body)
    with count_cold_requests(disk) as figures:
        figures.update(run_program("store_benchmark", "open", "--directory", disk))
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("event", choices=["start", "rebuild"])
    parser.add_argument("--chunks", type=int, default=2_400_000)
    parser.add_argument("--page-size", type=int, default=16384, help="4096 up to release 0.3.0")
    parser.add_argument("--positions", type=int, default=64, help="up to 256")
    arguments = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if arguments.event == "start":
            figures = measure_start(
                stack, directory, arguments.chunks, arguments.page_size, arguments.positions
            )
        else:
            figures = measure_rebuild(stack, directory, arguments.chunks)
        print(json.dumps(figures))


if __name__ == "__main__":
    main()
