"""A reader whose section list names no usable node finds the chunks on nodes that joined later."""

import os
import time

import pytest

from harness.cluster import Cluster
from harness.devnet import Client
from harness.fault_test import assert_no_bug
from harness.footage import MIB
from harness.gateway import serve_link


@pytest.mark.slow
@pytest.mark.parametrize("is_paused", [False, True])
def test_gateway_outlives_its_section_list(stack, directory, is_paused):
    cluster = Cluster(directory)
    listed_nodes = [cluster.add_node() for _ in range(7)]
    cluster.wait_until_active()
    client = Client(directory / "home")
    (directory / "card").mkdir()
    contents = {name: os.urandom(24 * MIB) for name in ("first", "second")}
    (directory / "card/first").write_bytes(contents["first"])
    (directory / "card/second.mov").write_bytes(contents["second"])
    link = client.run_command("put", directory / "card")["link"]
    site = stack.enter_context(serve_link(client, directory, link, "--cache-size=0"))
    assert site.send_request("/first")[2] == contents["first"]

    new_nodes = [cluster.add_node() for _ in range(16)]
    cluster.wait_until_active()
    addresses = set(cluster.map_holders())
    assert set(cluster.map_holders(new_nodes)) == addresses, "the new nodes have every chunk"
    # One bootstrap node keeps answering lookups, but no request about a chunk.
    listed_nodes[0].stop_process()
    listed_nodes[0].start_process(behavior="silence")
    cluster.wait_until_active()
    for node in listed_nodes[1:]:
        node.pause() if is_paused else node.stop_process()
    start_time = time.monotonic()
    status, _, body = site.send_request("/second.mov")
    assert_no_bug(
        body != contents["second"],
        f"status {status} and {len(body)} bytes after {time.monotonic() - start_time:.1f} s",
    )
