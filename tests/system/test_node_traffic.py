"""A node that has used up its monthly traffic limit."""

import hashlib
import struct
import time

from harness.devnet import fetch_node_page, list_stored_addresses
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

LIMIT_BYTES = 4 << 40
EVICTION_TIMEOUT_S = 90


def write_traffic_count(node, byte_count):
    content = struct.pack(">HQQ", 1, int(time.time()), byte_count)
    (node.data_directory / "state/traffic").write_bytes(hashlib.sha256(content).digest() + content)


def is_known_to_all(status_urls, node_id):
    return all(node_id in str(fetch_node_page(url, "/peers")) for url in status_urls)


def test_exhausted_limit_survives_a_crash_and_is_not_exceeded(devnet, node, tmp_path):
    node.settings["monthly_traffic_limit"] = LIMIT_BYTES
    node.settings["traffic_reset_day"] = (time.gmtime().tm_mday + 14) % 28 + 1
    node.start()
    status = node.wait_for_state("active")
    node.settings["listen"] = status["endpoint"]
    sources = [write_random_file(tmp_path / name, 8 * MIB) for name in ("before", "after")]
    links = [devnet.client.run_command("put", sources[0])["link"]]
    addresses = set(wait_until(lambda: list_stored_addresses(node.status_url), 60, "chunks"))
    node.stop()
    write_traffic_count(node, LIMIT_BYTES)
    node.start()
    node.wait_for_status(bool, "a status")
    node.kill()
    node.start()
    node.wait_for_status(bool, "a status")
    status_urls = [peer["status_url"] for peer in devnet.list_nodes()]

    links.append(devnet.client.run_command("put", sources[1])["link"])
    for source, link in zip(sources, links, strict=True):
        devnet.client.run_command("get", link, source.with_suffix(".copy"))
        assert source.with_suffix(".copy").read_bytes() == source.read_bytes()
    assert fetch_node_page(node.status_url, "/status")["monthly_traffic_bytes"] == LIMIT_BYTES
    wait_until(
        lambda: not any(is_known_to_all([url], status["node_id"]) for url in status_urls),
        EVICTION_TIMEOUT_S,
        "peers evict the node",
    )
    assert fetch_node_page(node.status_url, "/status")["monthly_traffic_bytes"] == LIMIT_BYTES
    assert "monthly_traffic_limit is exhausted" in str(node.try_command("doctor").output)

    node.stop()
    node.settings["monthly_traffic_limit"] = 2 * LIMIT_BYTES
    node.start()
    node.wait_for_state("active")
    wait_until(lambda: is_known_to_all(status_urls, status["node_id"]), 60, "peers admit the node")
    assert addresses <= set(list_stored_addresses(node.status_url))
