"""Measures idle nodes in one section, and the NAT entries of a home that joins it and uploads.

Needs root. LARKSPUR_BIN selects the programs.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from itertools import product
from pathlib import Path

import psutil

from harness.footage import MIB, write_random_file
from harness.measurement import get_cpu_seconds
from harness.namespaces import Namespace, PublicNetwork
from harness.programs import Json, wait_until

NAT_TABLE_SIZE = 512
# Another program in the home. It opens a connection each second until its input closes.
COMPETITOR = """
import select, socket, sys
results = []
while not select.select([sys.stdin], [], [], 1)[0]:
    with socket.socket() as connection:
        connection.settimeout(0.9)
        results.append(connection.connect_ex(("11.0.0.1", 7000)) != 0)
print(len(results), sum(results))
"""


def grow_network(network: PublicNetwork, node_count: int, position_count: int = 16) -> None:
    for index in range(len(network.nodes), node_count):
        address = f"11.0.{index % 250 + 6}.{index // 250 + 1}"
        settings = {"listen": f"{address}:7400", "status_listen": f"{address}:0"}
        node = network.start_node(network.internet, address, positions=position_count, **settings)
        network.nodes.append(node)
        time.sleep(0.1)
    for node in network.nodes:
        node.wait_for_state("active")


def measure_idle_nodes(network: PublicNetwork, settling_s: int, idle_s: int) -> Json:
    time.sleep(settling_s)
    pids = [node.process.pid for node in network.nodes if node.process]
    start_cpu_s = get_cpu_seconds(pids)
    time.sleep(idle_s)
    cpu_fraction = (get_cpu_seconds(pids) - start_cpu_s) / idle_s / len(pids)
    sizes_mib = [psutil.Process(pid).memory_info().rss / MIB for pid in pids]
    return {
        "mean_cpu_percent": round(100 * cpu_fraction, 3),
        "median_rss_mib": round(statistics.median(sizes_mib), 1),
        "max_rss_mib": round(max(sizes_mib), 1),
    }


def count_nat_entries(router: Namespace) -> int:
    return Path(f"/proc/{router.pid}/net/nf_conntrack").read_text().count("\n")


def limit_nat_table(router: Namespace, is_done: Callable[[], bool]) -> int:
    """Drops new connections while the table is full, and returns its peak size.

    A namespace cannot have its own nf_conntrack_max, and `ct count` omits closed connections.
    """
    chain = "inet filter limiter"
    router.run_script(f"nft 'add chain {chain} {{ type filter hook prerouting priority -150; }}'")
    peak_count, is_full = 0, False
    while not is_done():
        entry_count = count_nat_entries(router)
        peak_count = max(peak_count, entry_count)
        if is_full != (entry_count >= NAT_TABLE_SIZE):
            is_full = not is_full
            change = f"add rule {chain} ct state new drop" if is_full else f"flush chain {chain}"
            router.run_script(f"nft {change}")
        time.sleep(0.05)
    return peak_count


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
    competitor = home.start_process(
        sys.executable, "-c", COMPETITOR, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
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

    with ThreadPoolExecutor() as pool:
        activation, upload = pool.submit(wait_for_activation), pool.submit(upload_clip)
        peak_count = limit_nat_table(router, lambda: activation.done() and upload.done())
    connection_count, failure_count = map(int, competitor.communicate()[0].split())
    return {
        "is_dialable": is_dialable,
        "nat_entries": entry_count,
        "peak_nat_entry_count": peak_count,
        "other_connection_count": connection_count,
        "other_failure_count": failure_count,
        "join_s": round(activation.result()),
        "upload_s": round(upload.result()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=470)
    parser.add_argument("--nat-entries", type=int, nargs="*", default=[512])
    parser.add_argument("--skip-idle", action="store_true")
    parser.add_argument("--settling-s", type=int, default=150)
    parser.add_argument("--idle-s", type=int, default=60)
    arguments = parser.parse_args()
    with ExitStack() as stack:
        network = PublicNetwork(stack, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        grow_network(network, arguments.nodes)
        if not arguments.skip_idle:
            idle = measure_idle_nodes(network, arguments.settling_s, arguments.idle_s)
            print(json.dumps({"idle": idle}), flush=True)
        cases = enumerate(product((True, False), arguments.nat_entries), start=1)
        with ThreadPoolExecutor() as pool:
            homes = [pool.submit(measure_home, network, index, *case) for index, case in cases]
            for home in as_completed(homes):
                print(json.dumps(home.result()), flush=True)


if __name__ == "__main__":
    main()
