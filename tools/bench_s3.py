#!/usr/bin/python3
"""Compares the S3 endpoint with `put` and `get`, and counts the chunks of many small objects."""

import argparse
import filecmp
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.devnet import Client, run_devnet
from harness.measurement import get_memory_mib
from harness.s3_endpoint import S3Endpoint, count_paid_chunks, run_s3_endpoint

MIB = 1 << 20


@contextmanager
def run_network(parent: Path) -> Iterator[Client]:
    with (
        tempfile.TemporaryDirectory(dir=parent) as directory,
        run_devnet(Path(directory) / "network", 10) as devnet,
    ):
        yield devnet.create_client(Path(directory) / "home")


def measure_seconds(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


def describe_usage(endpoint: S3Endpoint) -> str:
    peak_mib = get_memory_mib(endpoint.process.pid, "VmHWM")
    return f"{count_paid_chunks(endpoint.client)} chunks, peak {peak_mib:.0f} MiB"


def measure_large_object(directory: Path, size_mib: int, rate: str) -> None:
    source, output = directory / "clip.mov", directory / "output.mov"
    with source.open("wb") as file:
        file.writelines(os.urandom(MIB) for _ in range(size_mib))
    with run_network(directory) as client:
        put_s = measure_seconds(
            client.run_command, "put", source, "--into", "film", "--bwlimit", rate
        )
        get_s = measure_seconds(client.run_command, "get", "film/clip.mov", output)
        print(f"put {put_s:.1f} s, unlimited get {get_s:.1f} s, {count_paid_chunks(client)} chunks")
        output.unlink()
    with run_network(directory) as client:
        with run_s3_endpoint(client, "--bwlimit", rate) as endpoint:
            endpoint.run_tool("aws", "s3", "mb", "s3://film")
            put_s = measure_seconds(endpoint.run_tool, "aws", "s3", "cp", source, "s3://film/")
            print(f"aws s3 cp {put_s:.1f} s, {describe_usage(endpoint)}")
        with run_s3_endpoint(client) as endpoint:
            get_s = measure_seconds(
                endpoint.run_tool, "rclone", "copyto", "s3:film/clip.mov", output
            )
            print(f"unlimited rclone copyto {get_s:.1f} s, {describe_usage(endpoint)}")
    if not filecmp.cmp(source, output, shallow=False):
        raise RuntimeError("the fetched object differs")


def measure_small_objects(directory: Path, object_count: int) -> None:
    source = directory / "small"
    source.mkdir()
    for _ in range(object_count):
        (source / os.urandom(16).hex()).write_bytes(os.urandom(4096))
    # The order of creation scatters the keys of each batch over the whole directory.
    options = ["--transfers", 64, "--checkers", 64, "--order-by", "modtime", "--max-backlog", -1]
    with run_network(directory) as client, run_s3_endpoint(client) as endpoint:
        put_s = measure_seconds(endpoint.run_tool, "rclone", "copy", source, "s3:film", *options)
        print(f"{object_count} objects {put_s:.1f} s, {describe_usage(endpoint)}")
        endpoint.kill_and_restart()
        list_s = measure_seconds(endpoint.run_tool, "rclone", "size", "s3:film")
        get_s = measure_seconds(
            endpoint.run_tool, "rclone", "check", "--download", source, "s3:film", *options
        )
        tree_s = measure_seconds(client.run_command, "get", "film", directory / "tree")
        print(f"cold listing {list_s:.1f} s, compared {get_s:.1f} s, get {tree_s:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", default="/dev/shm", help="needs 11 times --size-mib")
    parser.add_argument("--size-mib", type=int, default=3072)
    parser.add_argument("--rate", default="300Mbit", help="the --bwlimit of both uploads")
    parser.add_argument("--object-count", type=int, default=10_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        measure_small_objects(Path(directory), arguments.object_count)
        measure_large_object(Path(directory), arguments.size_mib, arguments.rate)


if __name__ == "__main__":
    main()
