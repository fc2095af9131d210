"""A node that has used up its monthly traffic limit."""

import hashlib
import struct
import time

from harness.devnet import fetch_node_page, list_stored_addresses
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

LIMIT_BYTES = 4 << 40
EVICTION_TIMEOUT_S = 60


def write_traffic_count(node, byte_count):
    content = struct.pack(">HQQ", 1, int(time.time()), byte_count)
    (node.data_directory / "state/traffic").write_bytes(hashlib.sha256(content).digest() + content)


def is_known_to_all(status_urls, node_id):
    return all(node_id in str(fetch_node_page(url, "/peers")) for url in status_urls)


def test_exhausted_limit_survives_a_crash_and_the_node_stays_a_member(devnet, node, tmp_path):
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
    node.wait_for_state("active")
    status_urls = [peer["status_url"] for peer in devnet.list_nodes()]
    wait_until(lambda: is_known_to_all(status_urls, status["node_id"]), 60, "peers admit the node")

    end_time = time.monotonic() + EVICTION_TIMEOUT_S
    links.append(devnet.client.run_command("put", sources[1])["link"])
    for source, link in zip(sources, links, strict=True):
        devnet.client.run_command("get", link, source.with_suffix(".copy"))
        assert source.with_suffix(".copy").read_bytes() == source.read_bytes()
    while time.monotonic() < end_time:
        assert is_known_to_all(status_urls, status["node_id"])
        time.sleep(2)

    assert is_known_to_all(status_urls, status["node_id"])
    assert devnet.run_ledger_command("status")["reachable_node_count"] == len(status_urls) + 1
    assert addresses <= set(list_stored_addresses(node.status_url))
    status = fetch_node_page(node.status_url, "/status")
    assert 0 < status["monthly_traffic_bytes"] - LIMIT_BYTES < 3 * MIB
