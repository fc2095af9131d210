"""Measures verified put and get on a development network: throughput, CPU and peak memory."""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from harness.devnet import Client, Devnet, fetch_node_page, run_devnet
from harness.footage import MIB, describe_tree, write_card, write_random_file, write_video
from harness.measurement import (
    Measurement,
    get_cpu_seconds,
    get_memory_mib,
    measure_command,
    wait_for_file_io,
)
from harness.programs import Json, wait_until

GIB = 1 << 30
DEFAULT_GROUP_SIZE = 5
MIN_INTERRUPTIBLE_SIZE = 128 * MIB


@dataclass
class Benchmark:
    devnet: Devnet
    source: Path
    copy_count: int
    client_core_count: int | None
    profile_directory: Path | None

    def __post_init__(self) -> None:
        self.nodes = self.devnet.list_nodes()
        self.pids = [node["pid"] for node in self.nodes]
        self.source_description = describe_tree(self.source)
        self.output_path = self.source.with_name("output")
        self.reader = self.devnet.create_client(self.source.with_name("reader"), balance=0)

    def measure_transfers(self) -> Json:
        figures = {
            "node_idle_mib": statistics.median(get_memory_mib(pid, "VmRSS") for pid in self.pids)
        }
        figures |= self.measure_put()
        # The first get finds no chunk in the nodes' page cache, and the second one many.
        figures |= self.measure_get("get") | self.measure_get("second_get")
        figures["node_peak_mib"] = max(get_memory_mib(pid, "VmHWM") for pid in self.pids)
        return figures

    def measure_put(self) -> Json:
        node_cpu_s = get_cpu_seconds(self.pids)
        start_time = time.monotonic()
        put = self.run_client(self.devnet.client, "put", self.source)
        self.upload: Json = json.loads(put.stdout)
        replica_count = int(self.upload["chunk_count"]) * self.copy_count
        wait_until(lambda: self.count_replicas() >= replica_count, 600, "all replicas are stored")
        size = self.upload["bytes"]
        return {
            "put_all_copies_mib_per_s": size / MIB / (time.monotonic() - start_time),
            "put_sent_bytes_per_byte": self.upload["sent_bytes"] / size,
        } | self.describe_transfer("put", put, get_cpu_seconds(self.pids) - node_cpu_s)

    def measure_get(self, name: str) -> Json:
        os.sync()
        node_cpu_s = get_cpu_seconds(self.pids)
        get = self.run_client(self.reader, "get", self.upload["link"], self.output_path)
        figures = self.describe_transfer(name, get, get_cpu_seconds(self.pids) - node_cpu_s)
        self.check_and_remove_output()
        return figures

    def describe_transfer(self, name: str, client: Measurement, node_cpu_s: float) -> Json:
        size = self.upload["bytes"]
        return {
            f"{name}_mib_per_s": size / MIB / client.elapsed_s,
            f"{name}_node_cpu_s_per_gib": node_cpu_s * GIB / size,
            f"{name}_client_cpu_s_per_gib": client.cpu_s * GIB / size,
            f"{name}_client_peak_mib": client.peak_mib,
        }

    def measure_commands(self) -> Json:
        """Returns the seconds of the other commands. Follows measure_transfers."""
        client, link = self.devnet.client, self.upload["link"]
        commands: dict[str, tuple[object, ...]] = {
            "wallet_balance": ("wallet", "balance"),
            "ls_uploads": ("ls",),
            "ls_link": ("ls", link),
            "receipts": ("receipts", link),
            "verify": ("verify", link),
            "verify_source": ("verify", link, "--source", self.source),
            "dry_run": ("put", self.source, "--dry-run"),
            "repeated_put": ("put", self.source),
        }
        seconds = {name: self.run_client(client, *commands[name]).elapsed_s for name in commands}
        seconds["cat_one_byte"] = self.measure_cat(max_length=1)
        seconds["cat"] = self.measure_cat(max_length=sys.maxsize)
        if self.upload["bytes"] >= MIN_INTERRUPTIBLE_SIZE:
            # Another secret makes every chunk new.
            writer = self.devnet.create_client(self.source.with_name("writer"))
            seconds["resumed_put"] = self.measure_resumed(writer, "put", self.source)
            seconds["resumed_get"] = self.measure_resumed(client, "get", link, self.output_path)
            self.check_and_remove_output()
        return {f"{name}_s": value for name, value in seconds.items()}

    def measure_cat(self, max_length: int) -> float:
        """Reads the end of the largest file."""
        paths = [path for path in (self.source, *self.source.rglob("*")) if path.is_file()]
        path = max(paths, key=lambda candidate: candidate.stat().st_size)
        link = Path(self.upload["link"], path.relative_to(self.source))
        offset = max(0, path.stat().st_size - max_length)
        command = self.reader.build_command("cat", link, "--offset", offset)
        elapsed_s = measure_command(command, self.output_path).elapsed_s
        subprocess.run(["cmp", path, self.output_path, str(offset)], check=True)
        self.output_path.unlink()
        return elapsed_s

    def measure_resumed(self, client: Client, *arguments: object) -> float:
        """Kills the command once it has read or written half of the bytes, and times its rerun."""
        with client.start_command(*arguments) as process:
            wait_for_file_io(process.pid, self.upload["bytes"] // 2)
            process.kill()
        return self.run_client(client, *arguments).elapsed_s

    def run_client(self, client: Client, *arguments: object) -> Measurement:
        core_count = self.client_core_count
        prefix = ["taskset", "--cpu-list", f"0-{core_count - 1}"] if core_count else []
        if self.profile_directory:
            path = self.profile_directory / f"{arguments[0]}.perf"
            prefix = ["perf", "record", "-qag", "--freq=1000", f"--output={path}", "--", *prefix]
        return measure_command(prefix + client.build_command(*arguments, "--json"))

    def count_replicas(self) -> int:
        statuses = [fetch_node_page(node["status_url"], "/status") for node in self.nodes]
        return sum(int(status["chunk_count"]) for status in statuses)

    def check_and_remove_output(self) -> None:
        if describe_tree(self.output_path) != self.source_description:
            sys.exit(f"{self.output_path} differs from {self.source}")
        if self.output_path.is_dir():
            shutil.rmtree(self.output_path)
        else:
            self.output_path.unlink()


def write_source(directory: Path, options: argparse.Namespace) -> Path:
    if options.input == "video":
        return write_video(directory / "clip.mov", duration_s=20)
    if options.input == "card":
        return write_card(directory / "card", file_count=5000, max_frame_size=MIB)
    if options.input == "small-files":
        return write_card(directory / "card", file_count=50_000, max_frame_size=16 * 1024)
    return write_random_file(directory / "clip.raw", options.mib * MIB)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--input", choices=("file", "video", "card", "small-files"), default="file")
    parser.add_argument("--mib", type=int, default=2048, help="the size of --input file")
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--standby-count", type=int, default=2)
    parser.add_argument("--directory", type=Path, help="where to keep the input and the output")
    parser.add_argument("--node-directory", type=Path, help="the default is --directory")
    parser.add_argument("--client-cores", type=int, help="give the client only this many cores")
    parser.add_argument("--commands", action="store_true", help="also time the other commands")
    parser.add_argument("--profile", type=Path, help="a directory for perf data of each command")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    copy_count = min(options.nodes, DEFAULT_GROUP_SIZE + options.standby_count)
    if options.client_cores:
        # The nodes and the ledger inherit the other cores.
        os.sched_setaffinity(0, os.sched_getaffinity(0) - set(range(options.client_cores)))
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        tempfile.TemporaryDirectory(dir=options.node_directory or directory) as node_directory,
    ):
        source = write_source(Path(directory), options)
        with run_devnet(
            Path(node_directory, "net"), options.nodes, standby_count=options.standby_count
        ) as devnet:
            benchmark = Benchmark(devnet, source, copy_count, options.client_cores, options.profile)
            os.sync()
            figures = benchmark.measure_transfers()
            if options.commands:
                figures |= benchmark.measure_commands()
    print(f"verified: {options.input}, {options.nodes} nodes, {copy_count} copies")
    for key, value in figures.items():
        print(f"{key:32} {round(value, 3 if value < 10 else 1)}")


if __name__ == "__main__":
    main()
