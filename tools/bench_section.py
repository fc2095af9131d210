"""Measures idle nodes in one section, and the NAT entries of a home that joins it and uploads.

Needs root. LARKSPUR_BIN selects the programs.
"""

import argparse
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from itertools import product
from pathlib import Path

import psutil

from harness.footage import MIB, write_random_file
from harness.measurement import get_cpu_seconds
from harness.namespaces import PublicNetwork
from harness.programs import Json, wait_until

SETTLING_S = 150
IDLE_S = 60


def grow_network(network: PublicNetwork, node_count: int) -> None:
    for index in range(len(network.nodes), node_count):
        address = f"11.0.{index % 250 + 6}.{index // 250 + 1}"
        settings = {"listen": f"{address}:7400", "status_listen": f"{address}:0", "positions": 16}
        network.nodes.append(network.start_node(network.internet, address, **settings))
        time.sleep(0.1)
    for node in network.nodes:
        node.wait_for_state("active")


def measure_idle_nodes(network: PublicNetwork) -> Json:
    time.sleep(SETTLING_S)
    pids = [node.process.pid for node in network.nodes if node.process]
    start_cpu_s = get_cpu_seconds(pids)
    time.sleep(IDLE_S)
    cpu_fraction = (get_cpu_seconds(pids) - start_cpu_s) / IDLE_S / len(pids)
    sizes_mib = [psutil.Process(pid).memory_info().rss / MIB for pid in pids]
    return {
        "mean_cpu_percent": round(100 * cpu_fraction, 3),
        "median_rss_mib": round(statistics.median(sizes_mib), 1),
        "max_rss_mib": round(max(sizes_mib), 1),
    }


def measure_home(network: PublicNetwork, index: int, is_dialable: bool, entry_count: int) -> Json:
    """The node has the weight of 4 TB. It and the client both get --nat-entries `entry_count`."""
    router = network.internet.add_child(f"11.{index}.0")
    home = router.add_home()
    if is_dialable:
        router.forward_node_port()
    clip = write_random_file(network.directory / f"clip-{index}", 100 * MIB)
    client = ("larkspur", "--home", network.directory / f"client-{index}")
    account = home.run_program(*client, "init", "--network", network.network_file)["account"]
    network.run_ledger_command("deposit", account, 10**9, "--reference", index)
    start_time = time.monotonic()
    node = network.start_node(home, f"home-{index}", positions=32, nat_entries=entry_count)

    def wait_for_activation() -> float:
        wait_until(lambda: node.try_command("status").output.get("state") == "active", 1800, "join")
        return time.monotonic() - start_time

    def upload_clip() -> float:
        node.wait_for_status(lambda status: status["peer_count"], "the node dials its section")
        upload_time = time.monotonic()
        home.run_program(*client, "put", clip, "--nat-entries", entry_count)
        return time.monotonic() - upload_time

    peak_count = 0
    with ThreadPoolExecutor() as pool:
        activation, upload = pool.submit(wait_for_activation), pool.submit(upload_clip)
        while not (activation.done() and upload.done()):
            entries = Path(f"/proc/{router.pid}/net/nf_conntrack").read_text()
            peak_count = max(peak_count, entries.count("\n"))
            time.sleep(0.2)
    return {
        "is_dialable": is_dialable,
        "nat_entries": entry_count,
        "peak_nat_entry_count": peak_count,
        "join_s": round(activation.result()),
        "upload_s": round(upload.result()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=470)
    parser.add_argument("--nat-entries", type=int, nargs="*", default=[512])
    parser.add_argument("--skip-idle", action="store_true")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        network = PublicNetwork(stack, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        grow_network(network, arguments.nodes)
        if not arguments.skip_idle:
            print(json.dumps({"idle": measure_idle_nodes(network)}), flush=True)
        cases = enumerate(product((True, False), arguments.nat_entries), start=1)
        with ThreadPoolExecutor() as pool:
            homes = [pool.submit(measure_home, network, index, *case) for index, case in cases]
            for home in as_completed(homes):
                print(json.dumps(home.result()), flush=True)


if __name__ == "__main__":
    main()
