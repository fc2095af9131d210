"""Measures verified put and get on a development network: throughput, CPU and peak memory."""

import argparse
import json
import os
import sys
import tempfile
import time
from pathlib import Path

import psutil

from harness.devnet import Client, Devnet, fetch_node_page, run_devnet
from harness.footage import MIB, describe_tree, write_card, write_random_file, write_video
from harness.programs import Json, wait_until

GIB = 1 << 30
DEFAULT_GROUP_SIZE = 5


def get_cpu_seconds(pids: list[int]) -> float:
    return float(sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids))


def get_peak_memory_mib(pid: int) -> float:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM:")) / 1024


def run_measured(client: Client, *arguments: object) -> tuple[Json, Json]:
    """Returns the command's output and its wall time, CPU time and peak memory."""
    start_time = time.monotonic()
    with client.start_command(*arguments) as process:
        assert process.stdout is not None
        output = json.load(process.stdout)
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"{arguments[0]} failed: {output}")
    return output, {
        "elapsed_s": time.monotonic() - start_time,
        "cpu_s": usage.ru_utime + usage.ru_stime,
        "peak_mib": usage.ru_maxrss / 1024,
    }


def count_replicas(nodes: list[Json]) -> int:
    statuses = [fetch_node_page(node["status_url"], "/status") for node in nodes]
    return sum(int(status["chunk_count"]) for status in statuses)


def measure_transfer(devnet: Devnet, source: Path, output_path: Path, copy_count: int) -> Json:
    nodes = devnet.list_nodes()
    pids = [node["pid"] for node in nodes]
    reader = devnet.create_client(output_path.with_name("reader"), balance=0)

    cpu_before_put = get_cpu_seconds(pids)
    upload, put = run_measured(devnet.client, "put", source)
    replica_count = int(upload["chunk_count"]) * copy_count
    wait_until(lambda: count_replicas(nodes) >= replica_count, 600, "all replicas are stored")
    cpu_before_get = get_cpu_seconds(pids)
    _, get = run_measured(reader, "get", upload["link"], output_path)
    cpu_after_get = get_cpu_seconds(pids)
    if describe_tree(source) != describe_tree(output_path):
        sys.exit(f"{output_path} differs from {source}")

    size_gib = upload["bytes"] / GIB
    return {
        "bytes": upload["bytes"],
        "chunk_count": upload["chunk_count"],
        "put_mib_per_s": size_gib * 1024 / put["elapsed_s"],
        "get_mib_per_s": size_gib * 1024 / get["elapsed_s"],
        "sent_bytes_per_byte": upload["sent_bytes"] / upload["bytes"],
        "put_node_cpu_s_per_gib": (cpu_before_get - cpu_before_put) / size_gib,
        "get_node_cpu_s_per_gib": (cpu_after_get - cpu_before_get) / size_gib,
        "put_client_cpu_s_per_gib": put["cpu_s"] / size_gib,
        "get_client_cpu_s_per_gib": get["cpu_s"] / size_gib,
        "put_client_peak_mib": put["peak_mib"],
        "get_client_peak_mib": get["peak_mib"],
        "node_peak_mib": max(map(get_peak_memory_mib, pids)),
    }


def write_source(directory: Path, options: argparse.Namespace) -> Path:
    if options.input == "video":
        return write_video(directory / "clip.mov", duration_s=20)
    if options.input == "card":
        return write_card(directory / "card", file_count=5000, max_frame_size=MIB)
    return write_random_file(directory / "clip.raw", options.mib * MIB)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--input", choices=("file", "video", "card"), default="file")
    parser.add_argument("--mib", type=int, default=2048, help="the size of --input file")
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--standby-count", type=int, default=2)
    parser.add_argument("--directory", type=Path, help="where to keep the input and all copies")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        directory = Path(name)
        source = write_source(directory, options)
        copy_count = min(options.nodes, DEFAULT_GROUP_SIZE + options.standby_count)
        with run_devnet(
            directory / "net", options.nodes, standby_count=options.standby_count
        ) as devnet:
            os.sync()
            figures = measure_transfer(devnet, source, directory / "output", copy_count)
    print(f"verified: {options.input}, {options.nodes} nodes, {copy_count} copies")
    for key, value in figures.items():
        print(f"{key:26} {round(value, 3 if value < 10 else 1)}")


if __name__ == "__main__":
    main()
