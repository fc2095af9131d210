"""Times the commands around the catalog as it grows, and those for a card as it grows.

Commands marked "remote" reach the ledger through a proxy that adds a round trip of 100 ms.
"""

import argparse
import asyncio
import contextlib
import json
import shutil
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.devnet import Client, Devnet, run_devnet
from harness.footage import MIB, write_clips
from harness.measurement import measure_command

ROUND_TRIP_S = 0.1
CLIP_NAMES = [f"DCIM/C{index:04}.MOV" for index in range(20)]
WRITER_COUNT = 6


async def forward_with_delay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(ConnectionError):
        while data := await reader.read(MIB):
            loop.call_later(ROUND_TRIP_S / 2, writer.write, data)
    loop.call_later(ROUND_TRIP_S, writer.close)


def start_ledger_proxy(devnet: Devnet) -> Path:
    """Returns a network file that names the proxy."""
    network = json.loads(devnet.network_file.read_text())
    host, port = network["ledger"]["endpoints"][0].split(":")

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await asyncio.sleep(ROUND_TRIP_S)  # TCP's handshake.
        ledger_reader, ledger_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(
            forward_with_delay(reader, ledger_writer), forward_with_delay(ledger_reader, writer)
        )

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    network["ledger"]["endpoints"] = [f"127.0.0.1:{server.sockets[0].getsockname()[1]}"]
    path = devnet.directory / "remote.json"
    path.write_text(json.dumps(network))
    return path


def print_times(label: str, run_count: int, client: Client, *arguments: object) -> None:
    runs = [measure_command(client.build_command(*arguments, "--json")) for _ in range(run_count)]
    if not all(json.loads(run.stdout).get("is_synchronized", True) for run in runs):
        raise RuntimeError(f"{label} did not reach the ledger")
    times = " ".join(f"{run.elapsed_s:.2f}" for run in runs)
    print(
        f"  {label:28} {times} s, CPU {runs[-1].cpu_s:.2f} s, {runs[-1].peak_mib:.0f} MiB",
        flush=True,
    )


def measure_catalog(devnet: Devnet, directory: Path, upload_count: int) -> None:
    print(f"{upload_count} uploads of {len(CLIP_NAMES)} files", flush=True)
    client = devnet.create_client(directory / "home")

    def save_cards(first_index: int) -> None:
        indexes = range(first_index, min(first_index + 200, upload_count))
        batch = directory / f"batch{first_index}"
        client.run_command(
            "put", *(write_clips(batch / f"A{index}", *CLIP_NAMES, size=8) for index in indexes)
        )
        shutil.rmtree(batch)

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(save_cards, range(0, upload_count, 200)))
    remote = ("--network", start_ledger_proxy(devnet))
    kit = client.home / "recovery-kit.txt"
    print_times(
        "recovery, remote", 1, Client(directory / "new"), "init", *remote, "--recovery-key", kit
    )
    print_times("ls, remote", 3, client, "ls", *remote)
    print_times("first find", 1, client, "find", "*0007*")
    print_times("find, remote", 3, client, "find", "*0007*", *remote)
    print_times("rename, remote", 1, client, "rename", "A0", "B0", *remote)
    print_times("forget, remote", 1, client, "forget", "B0", *remote)
    card = write_clips(directory / "card", "clip.mov", size=100)
    print_times(
        "put --into --verify, remote", 1, client, "put", card, "--into", "Film", "--verify", *remote
    )
    print_times(
        "verify --all --sample 1",
        1,
        client,
        "verify",
        "--all",
        "--sample",
        1,
        "--report",
        directory / "report.csv",
    )
    print_times("key rotate", 1, client, "key", "rotate")


def measure_card(devnet: Devnet, directory: Path, file_count: int) -> None:
    print(f"a card of {file_count} files of 4 KiB", flush=True)
    client = devnet.create_client(directory / "home")
    card = write_clips(
        directory / "card",
        *(f"{index // 500}/{index}.dng" for index in range(file_count)),
        size=4096,
    )
    copy = directory / "copy"
    print_times("put --into --verify", 1, client, "put", card, "--into", "Film", "--verify")
    print_times("get --mhl", 1, client, "get", "Film", copy, "--mhl")
    print_times(
        "get --update --include", 1, client, "get", "Film", copy, "--update", "--include", "*7.dng"
    )
    print_times("put --verify, with MHL", 1, client, "put", copy, "--verify")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--uploads", type=int, nargs="*", default=[10, 10_000])
    parser.add_argument("--files", type=int, nargs="*", default=[50, 50_000])
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        run_devnet(Path(name, "network"), 3, group_size=3, standby_count=0) as devnet,
    ):
        for upload_count in options.uploads:
            measure_catalog(devnet, Path(name, f"uploads{upload_count}"), upload_count)
        for file_count in options.files:
            measure_card(devnet, Path(name, f"files{file_count}"), file_count)


if __name__ == "__main__":
    main()
