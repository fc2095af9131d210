"""Measures a real node that holds many chunks: start-up after a crash, memory and reconciliation.

All nodes of a small network get the same store, so each reconciles with identical neighbors. They
share the segment files by hard links, so the disk needs 4 KiB per chunk only once.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness.devnet import Devnet, fetch_node_page, run_devnet
from harness.measurement import get_memory_mib
from harness.programs import PROGRAM_DIRECTORY, Json, wait_until

NODE_COUNT = 5
IDLE_DURATION_S = 60


def fill_store(directory: Path, chunk_count: int) -> None:
    """The benchmark program ends by SIGKILL, which leaves the store as a crash does."""
    program = PROGRAM_DIRECTORY / "store_benchmark"
    options = [f"--chunks={chunk_count}", "--chunk-size=64", "--concurrency=2000"]
    process = subprocess.run([str(program), "fill", f"--directory={directory}", *options])
    if process.returncode != -signal.SIGKILL:
        raise RuntimeError(f"{program} ended with status {process.returncode}")


def install_store(store: Path, data_directory: Path) -> None:
    def copy_file(source: str, destination: str) -> None:
        if source.endswith(".segment"):
            os.link(source, destination)
        else:
            shutil.copy(source, destination)

    shutil.rmtree(data_directory / "chunks")
    shutil.copytree(store, data_directory / "chunks", copy_function=copy_file)


def try_fetch_status(node: Json) -> Json:
    try:
        return fetch_node_page(node["status_url"], "/status")
    except OSError:
        return {}


def measure_restart(devnet: Devnet) -> Json:
    """Kills node 0, and times its return."""
    os.kill(devnet.list_nodes()[0]["pid"], signal.SIGKILL)
    wait_until(lambda: devnet.list_nodes()[0]["pid"] is None, 30, "node 0 has ended")
    node = devnet.list_nodes()[0]
    start_time = time.monotonic()
    with subprocess.Popen(
        devnet.client.build_command(
            "devnet", "up", "--dir", devnet.directory, "--nodes", NODE_COUNT
        ),
        stdout=subprocess.DEVNULL,
    ):
        wait_until(lambda: try_fetch_status(node), 120, "node 0 serves")
        serving_s = time.monotonic() - start_time
    active_s = time.monotonic() - start_time
    time.sleep(IDLE_DURATION_S)
    status, pid = try_fetch_status(node), devnet.list_nodes()[0]["pid"]
    return {
        "chunk_count": status["chunk_count"],
        "serving_after_s": round(serving_s, 2),
        "active_after_s": round(active_s, 2),
        "rss_mib": round(get_memory_mib(pid, "VmRSS"), 1),
        "peak_rss_mib": round(get_memory_mib(pid, "VmHWM"), 1),
        "reconciliation_count": status["reconciliation_count"],
        "reconciliation_bytes": status["reconciliation_bytes"],
        "fetched_bytes": status["repair_fetched_bytes"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chunks", type=int, default=700_000)
    parser.add_argument("--directory", help="a directory on the disk to measure")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        store = Path(name, "store")
        fill_store(store, arguments.chunks)
        with run_devnet(Path(name, "devnet"), NODE_COUNT) as devnet:
            devnet.run_command("down")
            for node in devnet.list_nodes():
                install_store(store, Path(node["data_dir"]))
            devnet.run_command("up", "--nodes", NODE_COUNT)
            print(json.dumps(measure_restart(devnet), indent=2))


if __name__ == "__main__":
    main()
