"""Only reads use the cache: no check takes a pinned chunk for one that the nodes store."""

import os
import subprocess

from harness.cluster import Cluster
from harness.cluster_node import corrupt_chunks
from harness.devnet import Client
from harness.fault_test import assert_no_bug, describe_outcome
from harness.footage import MIB
from harness.upload_queue import add_job, run_client_daemon, wait_for_state

SIZE = 8 * MIB


def create_pinned_card(directory):
    """Returns the cluster, its client, the card's link and job, and the bytes of its clip."""
    cluster = Cluster(directory)
    for _ in range(5):
        cluster.add_node()
    cluster.wait_until_active()
    client = Client(directory / "home")
    content = os.urandom(SIZE)
    (directory / "card").mkdir()
    (directory / "card/clip").write_bytes(content)
    job_id = add_job(client, directory / "card", "--verify")
    with run_client_daemon(client):
        wait_for_state(client, job_id, "saved")
    link = client.run_command("ls")["entries"][0]["link"]
    cluster.wait_for_copies(5)
    client.run_command("pin", link)
    return cluster, client, link, job_id, content


def test_checks_fail_for_lost_chunks_that_are_pinned(directory):
    cluster, client, link, job_id, content = create_pinned_card(directory)
    client.run_command("queue", "check", job_id)
    for node in cluster.nodes:
        node.stop_process()
    for node in cluster.nodes:
        corrupt_chunks(node, MIB)
        node.start()
    cluster.wait_until_active()
    options = ("--retry-for", "3s")
    client.run_command("get", link, directory / "copy", *options)
    assert (directory / "copy/clip").read_bytes() == content
    for arguments in (
        ("queue", "check", job_id),
        ("verify", link),
        ("verify", link, "--sample", 20),
        ("verify", link, "--source", directory / "card"),
        ("repair", link),
    ):
        outcome = client.try_command(*arguments, *options)
        assert_no_bug(outcome.exit_status == 0, f"{arguments[0]}: {describe_outcome(outcome)}")

    # This command has the source, so it may succeed by storing the chunks again.
    outcome = client.try_command("put", directory / "card", "--verify", *options)
    if outcome.exit_status == 0:
        reader = Client(directory / "reader")
        reader.run_command("init", "--network", cluster.network_file)
        reader.run_command("get", outcome.output["link"], directory / "uncached", *options)
        assert (directory / "uncached/clip").read_bytes() == content
    print(f"put --verify: {describe_outcome(outcome)}")


def test_reads_ignore_damage_and_eviction_in_the_cache(directory):
    _, client, link, _, content = create_pinned_card(directory)
    paths = [
        path
        for path in (client.home / "cache").rglob("*")
        if path.is_file() and path.stat().st_size >= MIB
    ]
    assert len(paths) >= 8
    paths[0].write_bytes(os.urandom(paths[0].stat().st_size))
    paths[1].write_bytes(paths[2].read_bytes())
    os.truncate(paths[3], 1000)
    os.truncate(paths[4], 64 * 1024 * MIB)
    paths[5].unlink()
    paths[5].mkdir()
    paths[6].unlink()
    os.mkfifo(paths[6])
    command = client.build_command("cat", f"{link}/clip")
    assert subprocess.check_output(command, timeout=60) == content
    client.run_command("get", link, directory / "copy")
    assert (directory / "copy/clip").read_bytes() == content
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        output = process.stdout.read(1)
        client.run_command("unpin", link)
        for path in paths[7:]:
            path.unlink(missing_ok=True)
        output += process.stdout.read()
    assert process.returncode == 0
    assert output == content
