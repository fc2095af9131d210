"""`put`, `get` and their progress lines name what limits them."""

import json
import os
import subprocess

import pytest

from harness.devnet import run_devnet
from harness.footage import MIB, write_random_file


def test_transfers_name_the_rate_limit(client, tmp_path):
    source = write_random_file(tmp_path / "clip", 12 * MIB)
    put = client.build_command("put", source, "--bwlimit", "2M", "--progress", "json", "--json")
    process = subprocess.run(put, capture_output=True, check=True)
    saved = json.loads(process.stdout)
    assert saved["bottleneck"] == "bwlimit"
    events = [json.loads(line) for line in process.stderr.splitlines() if line.startswith(b"{")]
    assert "bwlimit" in [event["bottleneck"] for event in events]
    assert {"source", "quote", "payment", "transfer", "forwarding"} <= saved["stages"].keys()
    assert 0.4 < saved["stages"]["transfer"]["p50_s"] <= saved["stages"]["transfer"]["p99_s"]

    fetched = client.run_command("get", saved["link"], tmp_path / "copy", "--bwlimit", "2M")
    assert fetched["bottleneck"] == "bwlimit"
    assert fetched["stages"]["transfer"]["p99_s"] > 0.4


def test_put_names_a_slow_source(client):
    script = "for _ in 1 2 3 4 5 6 7 8; do head -c 2M /dev/urandom; sleep 0.5; done"
    saved = client.run_command(
        "put", "--name", "stream", "--stdin-from-command", "--", "sh", "-c", script
    )
    assert saved["bottleneck"] == "source"


def test_put_names_the_source_while_no_chunk_is_in_flight(client):
    """Each burst reaches --bwlimit for about 2 s, and the source then stalls for about 6 s."""
    script = "for _ in 1 2; do head -c 4M /dev/urandom; sleep 8; done"
    options = ("--name", "bursts", "--bwlimit", "2M", "--progress", "json", "--json")
    put = client.build_command("put", *options, "--stdin-from-command", "--", "sh", "-c", script)
    process = subprocess.run(put, capture_output=True, check=True)
    events = [json.loads(line) for line in process.stderr.splitlines() if line.startswith(b"{")]
    assert "source" in [event["bottleneck"] for event in events]
    assert json.loads(process.stdout)["bottleneck"] == "source"


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_put_in_a_small_container_names_paused_nodes(tmp_path):
    """The client reads a limit of 2 GiB from a mock of /sys/fs/cgroup."""
    script = 'mount -t tmpfs none $0 && echo 2147483648 >$0/memory.max && exec "$@"'
    wrapper = ["unshare", "--mount", "sh", "-c", script, "/sys/fs/cgroup"]
    with run_devnet(tmp_path / "devnet", 10) as devnet:
        # The first five nodes are the ledger's log replicas.
        process_ids = " ".join(str(node["pid"]) for node in devnet.list_nodes()[5:])
        source_script = (
            f"head -c 30M /dev/urandom; kill -STOP {process_ids};"
            f"(sleep 20; kill -CONT {process_ids}) & head -c 300M /dev/urandom; wait"
        )
        options = ("--name", "clip", "--progress", "json", "--json", "--stdin-from-command")
        put = devnet.client.build_command("put", *options, "--", "sh", "-c", source_script)
        process = subprocess.run(wrapper + put, capture_output=True, check=True)
    events = [json.loads(line) for line in process.stderr.splitlines() if line.startswith(b"{")]
    bottlenecks = [event["bottleneck"] for event in events]
    assert "nodes" in bottlenecks
