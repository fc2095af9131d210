"""Measures the share of a shaped downlink that the mount and the gateway deliver."""

import argparse
import itertools
import random
import shutil
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from harness.devnet import Client
from harness.footage import MIB
from harness.gateway import run_tool, serve_link
from harness.ledger import MAX_NODE_COUNT, LedgerNetwork
from harness.mount import mount_link
from harness.programs import PROGRAM_DIRECTORY
from testbed.namespace import enter_private_namespaces
from testbed.plan import Link
from testbed.scenario import NetworkSettings
from testbed.shaper import Shaper

READER_ADDRESS = "127.1.1.1"
READER_OPTIONS = ("--bind-address", READER_ADDRESS)
FRAME_WIDTH, FRAME_HEIGHT = 2048, 1080
PART_COUNT = 4
INPUTS = ("clip", "frames")


@dataclass(frozen=True)
class Footage:
    client: Client
    source: Path
    link: str


def write_footage(directory: Path, size: int) -> None:
    """Writes noise as a clip in several MOV files, or as one TIFF container per frame."""
    frame_count = size // (2 * FRAME_WIDTH * FRAME_HEIGHT) // PART_COUNT
    noise = ["-f", "rawvideo", "-s", f"{FRAME_WIDTH}x{FRAME_HEIGHT}", "-pix_fmt"]
    directory.mkdir()
    for index in range(PART_COUNT):
        frames = ["-i", "/dev/urandom", "-frames", str(frame_count)]
        if directory.name == "clip":
            output = directory / f"part{index}.mov"
            run_tool("ffmpeg", *noise, "uyvy422", *frames, "-c", "rawvideo", output)
        else:
            codec = ["-c", "tiff", "-compression_algo", "raw", "-f", "image2"]
            numbering = ["-start_number", str(index * frame_count)]
            run_tool(
                "ffmpeg", *noise, "gray16le", *frames, *codec, *numbering, directory / "%06d.dng"
            )
    parts = "".join(f"file {path.name}\n" for path in sorted(directory.glob("*.mov")))
    (directory / "parts.txt").write_text(parts)


def compute_frame_checksums(kind: str, base: object) -> bytes:
    source = (
        ("concat", "-i", f"{base}/parts.txt")
        if kind == "clip"
        else ("image2", "-i", f"{base}/%06d.dng")
    )
    return run_tool("ffmpeg", "-f", *source, "-c", "copy", "-f", "framecrc", "-")


def time_mount(footage: Footage, output: Path) -> float:
    expected = compute_frame_checksums(footage.source.name, footage.source)
    with mount_link(footage.client, footage.link, output, *READER_OPTIONS, "--log-level=warning"):
        start_time = time.monotonic()
        assert compute_frame_checksums(footage.source.name, output) == expected
        return time.monotonic() - start_time


def time_http(footage: Footage, output: Path) -> float:
    expected = compute_frame_checksums(footage.source.name, footage.source)
    output.mkdir()
    with serve_link(footage.client, footage.source, footage.link, *READER_OPTIONS) as site:
        start_time = time.monotonic()
        assert compute_frame_checksums(footage.source.name, site.get_url().rstrip("/")) == expected
        return time.monotonic() - start_time


def time_command(*command: str | Path) -> float:
    start_time = time.monotonic()
    run_tool(*command)
    return time.monotonic() - start_time


def time_get(footage: Footage, output: Path) -> float:
    elapsed_s = time_command(
        *footage.client.build_command("get", footage.link, output, *READER_OPTIONS)
    )
    run_tool("diff", "--recursive", footage.source, output)
    return elapsed_s


def time_zip(footage: Footage, output: Path) -> float:
    output.mkdir()
    with serve_link(footage.client, footage.source, footage.link, *READER_OPTIONS) as site:
        elapsed_s = time_command(
            "curl", "--fail", "-o", output / "all.zip", site.get_url("?format=zip")
        )
    run_tool("unzip", output / "all.zip", "-d", output)
    run_tool("diff", "--recursive", footage.source, output / footage.source.name)
    return elapsed_s


def time_webdav(footage: Footage, output: Path) -> float:
    with serve_link(footage.client, footage.source, footage.link, *READER_OPTIONS) as site:
        elapsed_s = time_command(
            "rclone", "copy", "--config=", "--webdav-url", site.get_url(), ":webdav:", output
        )
    run_tool("diff", "--recursive", footage.source, output)
    return elapsed_s


READERS: dict[str, Callable[[Footage, Path], float]] = {
    "mount": time_mount,
    "http": time_http,
    "get": time_get,
    "zip": time_zip,
    "webdav": time_webdav,
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--link-mbit", type=int, nargs="+", default=[100])
    parser.add_argument("--inputs", nargs="+", choices=INPUTS, default=INPUTS)
    parser.add_argument("--size-mib", type=int, default=2048, help="of each input")
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--readers", nargs="+", choices=READERS, default=list(READERS))
    parser.add_argument("--congestion-control", default="bbr", help="of the nodes, which send")
    parser.add_argument("--tools", type=Path, default=PROGRAM_DIRECTORY.parent / "testbed")
    return parser.parse_args()


def run_benchmark(options: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
    settings = NetworkSettings(mtu=options.mtu, congestion_control=options.congestion_control)
    shaper = stack.enter_context(closing(Shaper(options.tools, settings, 1)))
    addresses = [f"127.1.0.{index + 1}" for index in range(MAX_NODE_COUNT + 1)]
    for address in addresses:
        shaper.set_link(address, Link(10_000, 10_000, 0, 0, 0, 100))
    network = LedgerNetwork(directory, stack, 1, {}, addresses=addresses)
    network.start_ledgers()
    network.add_nodes(options.nodes)
    client = network.create_client("client", 10**9)
    uploads = []
    for source in (directory / name for name in options.inputs):
        write_footage(source, options.size_mib * MIB)
        link = client.run_command("put", source, "--bind-address", "127.0.0.1")["link"]
        uploads.append(Footage(client, source, link))

    generator = random.Random(1)
    for address in addresses[1:]:
        up_mbit = generator.uniform(*generator.choice([(5, 20), (20, 50), (100, 500)]))
        latency_ms, loss_percent = generator.uniform(5, 50), generator.uniform(0.05, 0.5)
        shaper.set_link(address, Link(up_mbit, 100, latency_ms, 1, loss_percent, 100))
    upload_counters = shaper.read_counters()
    for link_mbit, reader in itertools.product(options.link_mbit, options.readers):
        shaper.set_link(READER_ADDRESS, Link(50, link_mbit, 10, 0, 0.05, 100))
        for footage in uploads:
            size = sum(path.stat().st_size for path in footage.source.iterdir())
            for cache_state in ("cold", "warm"):
                elapsed_s = READERS[reader](footage, directory / "output")
                shutil.rmtree(directory / "output")
                share = size * 8e-6 / elapsed_s / link_mbit
                label = f"{reader:7}{footage.source.name:7}{cache_state:5}"
                print(f"{label}{elapsed_s:6.1f} s {share:6.1%} of {link_mbit}", flush=True)
                if reader == "get":
                    break
            shutil.rmtree(client.home / "cache", ignore_errors=True)
    counters = shaper.read_counters()
    late_count, packet_count = (
        counters[name] - upload_counters[name] for name in ("late_packet_count", "packet_count")
    )
    print(f"the shaper delivered {late_count / packet_count:.1%} of these packets late")


if __name__ == "__main__":
    parsed_options = parse_options()
    enter_private_namespaces()
    with tempfile.TemporaryDirectory() as directory_name, ExitStack() as exit_stack:
        run_benchmark(parsed_options, Path(directory_name), exit_stack)
