"""Regression: `repair` and `get` wait for the same lost chunks again for each entry that needs
them.

With --retry-for 0 one failed read takes about 3 s; by default it takes 20 to 100 s.
"""

import time

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_clips, write_random_file
from harness.formats import corrupt_all_copies, execute_sql, list_full_chunks

MAX_DURATION_S = 45


@pytest.fixture
def devnet(stack, directory):
    return stack.enter_context(run_devnet(directory / "network", 3, group_size=3, standby_count=0))


def check_duration(client, *arguments):
    start_time = time.monotonic()
    outcome = client.try_command(*arguments, "--retry-for", 0)
    elapsed_s = time.monotonic() - start_time
    require_condition(outcome.get_error_code() == "unavailable", "the chunks are lost")
    assert_no_bug(elapsed_s > MAX_DURATION_S, f"{arguments[0]} ended after {elapsed_s:.0f} s")


@pytest.mark.slow
def test_repair_decodes_each_stripe_once(devnet, directory):
    """One stripe lacks 25 chunks. In the control it lacks 2, which also exceeds its parity."""
    client = devnet.client
    link = client.run_command("put", write_random_file(directory / "clip", 30 * MIB))["link"]
    corrupt_all_copies(devnet.directory, list_full_chunks(client.home)[: 2 if IS_CONTROL else 25])
    check_duration(client, "repair", link)


@pytest.mark.slow
def test_get_reads_lost_manifest_once(devnet, directory):
    """A lost manifest chunk and its mirror list about 18 directories, or 1 in the control."""
    client = devnet.client
    directory_size = 3600 if IS_CONTROL else 200
    paths = [f"clip{index // directory_size:02}/{index:05}" for index in range(4800)]
    link = client.run_command("put", write_clips(directory / "A001", *paths, size=10))["link"]
    query = "SELECT address FROM saved_chunks ORDER BY size DESC LIMIT 2"
    rows = execute_sql(client.home / "state.sqlite", query)
    corrupt_all_copies(devnet.directory, [address for (address,) in rows])
    check_duration(client, "get", link, directory / "copy")
