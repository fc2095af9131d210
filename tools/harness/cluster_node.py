"""A node of a Cluster, and the files of its store."""

import hashlib
import os
import signal
from pathlib import Path

from harness.devnet import fetch_node_page, list_stored_addresses
from harness.footage import MIB
from harness.node_process import NodeProcess
from harness.programs import Json, Outcome, build_command, run_json_command

BLOCK_SIZE = 4096


class ClusterNode(NodeProcess):
    def __init__(self, index: int, settings: dict[str, object], log_path: Path) -> None:
        super().__init__(settings, log_path)
        self.index = index

    @property
    def ip(self) -> str:
        return str(self.settings["listen"]).rpartition(":")[0]

    @property
    def pid(self) -> int:
        assert self.process
        return self.process.pid

    @property
    def status_url(self) -> str:
        return f"http://{self.settings['status_listen']}"

    def build_command(self, *arguments: object) -> list[str]:
        program, *words = super().build_command(*arguments)
        return [f"{program}-dishonest" if "behavior" in self.settings else program, *words]

    def start_process(self, **settings: object) -> None:
        self.settings |= settings
        self.start()

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()

    def pause(self) -> None:
        os.kill(self.pid, signal.SIGSTOP)

    def resume(self) -> None:
        os.kill(self.pid, signal.SIGCONT)

    def fetch_page(self, path: str) -> Json:
        return fetch_node_page(self.status_url, path)

    def get_status(self) -> Json:
        """Returns an empty dictionary if the node does not answer."""
        try:
            return self.fetch_page("/status")
        except OSError:
            return {}

    def list_chunks(self) -> set[str]:
        return set(list_stored_addresses(self.status_url))

    def try_command(self, *arguments: object) -> Outcome:
        command = build_command("larkspur-node", *arguments, "--data-dir", self.data_directory)
        return run_json_command(command)

    def describe_status(self) -> str:
        status = self.get_status()
        if not status:
            return f"node {self.index}: no answer"
        return (
            f"node {self.index}: {status['state']} '{status['state_reason']}', "
            f"bands {status['position_count']}+{status['syncing_position_count']}, "
            f"stored/owed/capacity {status['stored_bytes'] // MIB}/{status['owed_bytes'] // MIB}/"
            f"{status['capacity_bytes'] // MIB} MiB, "
            f"backlog {status['repair_backlog_chunk_count']}, "
            f"fetched {status['repair_fetched_bytes'] // MIB} MiB, "
            f"deleted {status['deleted_chunk_count']}"
        )


def scan_segments(node: ClusterNode) -> set[str]:
    """Returns the addresses of the intact records in the node's segment files."""
    addresses = set()
    for path in node.data_directory.glob("chunks/*.segment"):
        data = path.read_bytes()
        for offset in range(0, len(data), BLOCK_SIZE):
            header = data[offset : offset + 60]
            if not header.startswith(b"LKCH"):
                continue
            version, proof_size = int.from_bytes(header[20:22]), int.from_bytes(header[22:24])
            start = offset + (BLOCK_SIZE if version == 2 else len(header) + proof_size)
            payload = data[start : start + int.from_bytes(header[24:28])]
            if hashlib.sha256(payload).digest() == header[28:]:
                addresses.add(header[28:].hex())
    return addresses


def corrupt_chunks(node: ClusterNode, size: int) -> None:
    """Overwrites the first block of each stored chunk of `size` bytes."""
    for path in node.data_directory.glob("chunks/*.segment"):
        with path.open("r+b") as file:
            while header := file.read(BLOCK_SIZE):
                if header.startswith(b"LKCH") and int.from_bytes(header[24:28]) == size:
                    file.write(bytes(BLOCK_SIZE))


def count_corrupt_chunks(node: ClusterNode, size: int) -> int:
    """Counts the records that `corrupt_chunks` has changed and the node has not discarded."""
    count = 0
    for path in node.data_directory.glob("chunks/*.segment"):
        with path.open("rb") as file:
            while header := file.read(BLOCK_SIZE):
                if header.startswith(b"LKCH") and int.from_bytes(header[24:28]) == size:
                    count += file.read(BLOCK_SIZE) == bytes(BLOCK_SIZE)
    return count


def get_read_bytes(node: ClusterNode) -> int:
    return int(Path(f"/proc/{node.pid}/io").read_text().split()[1])


def flip_bits(path: Path, block_offset: int = 100) -> None:
    """Inverts one bit at `block_offset` of each block. A second call restores the file."""
    data = bytearray(path.read_bytes())
    for offset in range(block_offset, len(data), BLOCK_SIZE):
        data[offset] ^= 1
    with path.open("r+b") as file:
        file.write(data)
