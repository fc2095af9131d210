"""The status server, and the operator's commands and limits."""

import errno
import hashlib
import shutil
import subprocess
import time
import urllib.error

import pytest
from prometheus_client.parser import text_string_to_metric_families

from harness.devnet import fetch_node_page, list_stored_addresses
from harness.footage import MIB, write_random_file
from harness.network import fetch_text
from harness.placement import fetch_holders
from harness.wire import create_tls_context, fetch_chunk, open_connection

CHUNK_COUNT = 40


@pytest.fixture(scope="module")
def link(devnet, tmp_path_factory):
    """A saved file, of which a node that joins receives most chunks."""
    source = write_random_file(tmp_path_factory.mktemp("source") / "clip", CHUNK_COUNT * MIB)
    saved_link = devnet.client.run_command("put", source)["link"]
    source.unlink()
    return saved_link


@pytest.fixture
def small_disk(node):
    """Mounts a file system of 48 MiB on the node's data directory."""
    node.data_directory.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", "size=48M", "tmpfs", node.data_directory]
    if subprocess.run(command).returncode != 0:
        pytest.skip("mounting a file system needs root")
    yield node.data_directory
    node.kill()
    subprocess.run(["umount", node.data_directory], check=True)


def start_filled_node(node):
    node.start()
    return node.wait_for_status(
        lambda status: (
            status["state"] == "active"
            and status["chunk_count"] > CHUNK_COUNT / 3
            and status["repair_backlog_bytes"] == 0
        ),
        "the node has its share of the chunks",
    )


def assert_held_by_five_others(devnet, addresses):
    holders = fetch_holders(devnet.list_nodes())
    assert addresses
    assert all(len(holders[address]) >= 5 for address in addresses)


def test_pages_describe_the_node(devnet, link):
    nodes = devnet.list_nodes()
    url = nodes[0]["status_url"]
    status = fetch_node_page(url, "/status")
    assert (status["node_id"], status["state"]) == (nodes[0]["node_id"], "active")
    assert [len(bytes.fromhex(position)) for position in status["positions"]] == [32] * 4096
    peers = {peer["node_id"]: peer["endpoint"] for peer in fetch_node_page(url, "/peers")["peers"]}
    assert peers.items() >= {(node["node_id"], node["endpoint"]) for node in nodes[1:]}
    addresses = list_stored_addresses(url)
    assert len(addresses) >= status["chunk_count"] > 0
    assert addresses == sorted(set(addresses))
    with pytest.raises(urllib.error.HTTPError, match="400"):
        fetch_node_page(url, "/chunks?after=zz")

    families = list(text_string_to_metric_families(fetch_text(f"{url}/metrics")))
    samples = {family.name: family.samples for family in families}
    assert len(samples) == len(families)
    assert samples["larkspur_node_stored_bytes"][0].value >= status["stored_bytes"]
    assert [item.labels for item in samples["larkspur_node_state"] if item.value] == [
        {"state": "active"}
    ]


def test_doctor_and_status_report_a_stopped_node(node):
    assert node.try_command("status").exit_status == 75
    outcome = node.try_command("doctor")
    assert outcome.output["is_reachable"] is False
    assert "earns nothing" in outcome.output["error"]["message"]


def test_leave_hands_off_and_can_be_cancelled(devnet, link, node):
    start_filled_node(node)
    assert node.try_command("doctor").require_success()["is_reachable"]
    addresses = list_stored_addresses(node.status_url)

    status = node.try_command("leave").require_success()
    assert (status["state"], status["positions"]) == ("leaving", [])
    assert_held_by_five_others(devnet, addresses)

    node.try_command("leave", "--cancel").require_success()
    node.wait_for_state("active")
    node.try_command("leave").require_success()


def test_lowered_capacity_is_reached_after_handoff(devnet, link, node):
    capacity = start_filled_node(node)["stored_bytes"] * 3 // 4
    addresses = list_stored_addresses(node.status_url)
    node.stop()
    node.settings["capacity"] = capacity
    node.start()
    node.wait_for_status(lambda status: status["stored_bytes"] <= capacity, "usage within capacity")
    assert_held_by_five_others(devnet, set(addresses) - set(list_stored_addresses(node.status_url)))
    segments = node.data_directory.glob("chunks/*.segment")
    assert sum(path.stat().st_blocks * 512 for path in segments) <= 1.02 * capacity
    node.try_command("leave").require_success()


def test_download_limit_holds(link, node):
    node.settings["download_limit"] = "4M"
    start_time = time.monotonic()
    status = start_filled_node(node)
    assert status["received_bytes"] <= 4 * MIB * (time.monotonic() - start_time + 1)
    node.try_command("leave").require_success()


def test_upload_limit_holds(devnet, link, node, tmp_path):
    node.settings |= {"upload_limit": "512K", "positions": 16}
    endpoint = start_filled_node(node)["endpoint"]
    # A client would prefer the other holders, so the requests go to this node directly.
    addresses = list_stored_addresses(node.status_url)[:4]
    context = create_tls_context(tmp_path / "reader.pem")
    with open_connection(context, devnet.network_file, endpoint) as connection:
        start_time = time.monotonic()
        chunks = [fetch_chunk(connection, *request) for request in enumerate(addresses)]
        elapsed_s = time.monotonic() - start_time
    assert [hashlib.sha256(chunk).hexdigest() for chunk in chunks] == addresses
    assert 2 * MIB < sum(map(len, chunks)) <= MIB / 2 * (elapsed_s + 1)
    node.try_command("leave").require_success()


def test_leave_works_on_a_full_disk(link, node, small_disk):
    node.settings["capacity"] = "16M"
    node.start()
    node.wait_for_status(lambda status: status["stored_bytes"] > MIB, "a stored chunk")
    with pytest.raises(OSError, match=f"Errno {errno.ENOSPC}"):
        write_random_file(small_disk / "filler", 48 * MIB)
    assert node.try_command("leave").require_success()["is_safe_to_switch_off"]


def test_read_only_disk_serves_its_chunks(link, node, small_disk):
    node.start()
    node.wait_for_status(lambda status: status["chunk_count"], "a stored chunk")
    assert node.stop() == 0
    subprocess.run(["mount", "-o", "remount,ro", small_disk], check=True)
    node.settings["status_listen"] = node.status_url.removeprefix("http://")
    node.start()
    node.wait_for_status(lambda status: status["chunk_count"], "a listed chunk")


def test_start_syncs_the_names_of_existing_directories(node, tmp_path):
    node.settings["data_dir"] = tmp_path / "parent/data"
    node.data_directory.mkdir(parents=True)
    trace = tmp_path / "trace"
    node.launcher = ["strace", "-f", "-y", "-o", str(trace), "-e", "trace=fsync"]
    node.try_command(
        "init", "--config", tmp_path / "etc/larkspur/node.toml", "--uplink", "100Mbit"
    ).require_success()
    assert f"<{node.data_directory.parent}>" in trace.read_text()


def test_free_space_limit_holds_and_full_disk_does_not_prevent_a_start(link, node, small_disk):
    node.settings["min_free_space"] = "36M"
    node.start()
    node.wait_for_status(lambda status: status["stored_bytes"] > 6 * MIB, "a nearly full store")
    assert node.stop() == 0
    # The index and the state files may grow after the last check.
    assert shutil.disk_usage(small_disk).free >= 35.5 * MIB

    with pytest.raises(OSError, match=f"Errno {errno.ENOSPC}"):
        write_random_file(small_disk / "filler", 48 * MIB)
    node.settings["status_listen"] = node.status_url.removeprefix("http://")
    node.start()
    chunk_count = node.wait_for_status(bool, "a status")["chunk_count"]
    assert chunk_count > 0
    node.wait_for_status(lambda status: status["chunk_count"] < chunk_count, "a chunk is removed")
