"""Measures the peak memory of a real node with a large store that fetches during a storm.

Needs root. The node has 64 bands and most others one, so it must fetch half of a small upload, at a
rate that fills its payload pool. The chunks of its large store have 64 bytes and no valid proof, so
its peers keep reading their lists.
"""

import argparse
import json
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from bench_large_store import fill_store, install_store
from bench_section import grow_network
from harness.footage import MIB, write_random_file
from harness.measurement import get_memory_mib
from harness.namespaces import PublicNetwork
from harness.node_process import NodeProcess
from harness.programs import Json

UPLOAD_SIZE = 800 * MIB
KILLED_FRACTION = 0.075
STORM_DURATION_S = 120


def prepare_node(network: PublicNetwork, chunk_count: int) -> NodeProcess:
    """Returns a stopped node with `chunk_count` chunks."""
    node = network.start_node(
        network.internet, "large", listen="11.0.0.2:7400", positions=64, capacity="16G"
    )
    node.wait_for_state("active")
    node.stop()
    node.settings["download_limit"] = "6M"
    fill_store(network.directory / "store", chunk_count)
    install_store(network.directory / "store", node.data_directory)
    return node


def measure_storm(network: PublicNetwork, node: NodeProcess) -> Json:
    clip = write_random_file(network.directory / "clip", UPLOAD_SIZE)
    link = network.run_client_command(network.internet, "put", clip)["link"]
    node.start()
    node.wait_for_status(lambda status: status["repair_fetched_bytes"], "the node fetches")
    for victim in network.nodes[-round(KILLED_FRACTION * len(network.nodes)) :]:
        victim.kill()
    network.run_client_command(network.internet, "get", link, network.directory / "copy")
    time.sleep(STORM_DURATION_S)
    status = node.wait_for_state("active")
    assert node.process
    keys = ("chunk_count", "peer_count", "repair_fetched_bytes", "repair_served_bytes")
    peak_mib = round(get_memory_mib(node.process.pid, "VmHWM"), 1)
    return {key: status[key] for key in keys} | {"peak_rss_mib": peak_mib}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=470)
    parser.add_argument("--chunks", type=int, default=700_000)
    arguments = parser.parse_args()
    with ExitStack() as stack:
        network = PublicNetwork(stack, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        grow_network(network, arguments.nodes - 1, position_count=1)
        print(json.dumps(measure_storm(network, prepare_node(network, arguments.chunks))))


if __name__ == "__main__":
    main()
