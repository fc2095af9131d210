"""`put`, `get` and their progress lines name what limits them."""

import json
import subprocess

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
