"""`get`, `cat`, the gateway, the mount and S3 return the right bytes from one usable holder.

Each of the seven nodes stores every chunk. Their upload limit makes a chunk slow enough that the
readers split it into blocks from several holders.
"""

import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster
from harness.cluster_node import corrupt_chunks
from harness.devnet import Client
from harness.fault_test import assert_no_bug, log_message
from harness.footage import MIB
from harness.gateway import serve_link
from harness.mount import mount_link
from harness.s3_endpoint import run_s3_endpoint

NODE_COUNT = 7
SIZE = 12 * MIB + 70_000
TIMEOUT_S = 150
FAULTS = {
    "wrong_bytes": ["wrong-bytes"] * 6,
    "busy": ["endless-busy"] * 6,
    "paused": ["pause"] * 6,
    "corrupt": ["corrupt"] * 6,
    "mixed": ["wrong-bytes", "trickled-bytes", "endless-busy", "silence", "corrupt", "pause"],
}


def apply_faults(cluster, faults):
    """Leaves node 0 intact, and gives each other node one of `faults`."""
    for node, fault in zip(cluster.nodes, [None, *faults], strict=True):
        node.stop_process()
        if fault == "corrupt":
            corrupt_chunks(node, MIB)
        elif fault not in (None, "pause"):
            node.settings["behavior"] = fault
        node.start_process(upload_limit="4M")
    cluster.wait_until_active()
    for node, fault in zip(cluster.nodes[1:], faults, strict=True):
        if fault == "pause":
            node.pause()


@pytest.mark.slow
@pytest.mark.parametrize("fault_name", FAULTS)
def test_readers_survive_bad_holders(stack, directory, fault_name):
    cluster = Cluster(directory)
    for _ in range(NODE_COUNT):
        cluster.add_node()
    cluster.wait_until_active()
    client = Client(directory / "home")
    expected = os.urandom(SIZE)
    (directory / "card").mkdir()
    (directory / "card/clip").write_bytes(expected)
    link = client.run_command("put", directory / "card")["link"]
    s3 = stack.enter_context(run_s3_endpoint(client)).create_sdk_client()
    s3.create_bucket(Bucket="film")
    expected_object = os.urandom(SIZE)
    s3.put_object(Bucket="film", Key="clip", Body=expected_object)
    cluster.wait_for_copies(NODE_COUNT)
    site = stack.enter_context(serve_link(client, directory, link, "--cache-size=0"))
    stack.enter_context(mount_link(client, link, directory / "mount", "--cache-size=0"))
    apply_faults(cluster, FAULTS[fault_name])

    def run_reader(*arguments):
        command = client.build_command(*arguments)
        return subprocess.check_output(command, timeout=TIMEOUT_S)

    def read_with_get():
        run_reader("get", link, directory / "copy")
        return (directory / "copy/clip").read_bytes() == expected

    def read_range():
        offset = random.Random(1).randrange(SIZE)
        output = run_reader("cat", f"{link}/clip", "--offset", offset, "--length", MIB)
        return output == expected[offset : offset + MIB]

    readers = {
        "get": read_with_get,
        "cat": lambda: run_reader("cat", f"{link}/clip") == expected,
        "range": read_range,
        "gateway": lambda: site.send_request("/clip")[2] == expected,
        "mount": lambda: (directory / "mount/clip").read_bytes() == expected,
        "s3": lambda: s3.get_object(Bucket="film", Key="clip")["Body"].read() == expected_object,
    }
    failed_names = []
    with ThreadPoolExecutor(len(readers)) as pool:
        start_time = time.monotonic()
        futures = {name: pool.submit(reader) for name, reader in readers.items()}
        for name, future in futures.items():
            result = future.exception(TIMEOUT_S) or future.result()
            log_message(f"{name} after at most {time.monotonic() - start_time:.1f} s: {result!r}")
            failed_names += [] if result is True else [name]
    for node in cluster.nodes:
        node.resume()
    assert_no_bug(failed_names, f"readers that failed or returned wrong bytes: {failed_names}")
