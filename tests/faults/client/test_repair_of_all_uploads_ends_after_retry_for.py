"""With full nodes and one record that only the ledger has, `repair --all` tries to store that
record again for each upload, so its duration grows with the catalog.

In the control, the nodes have all records.
"""

import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file

RETRY_DURATION_S = 5
RETRY_OPTION = ("--retry-for", f"{RETRY_DURATION_S}s")
MAX_DURATION_S = 10 * RETRY_DURATION_S
UPLOAD_COUNT = 20


@pytest.mark.slow
def test_repair_of_all_uploads_ends_after_retry_for(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    clips = [write_random_file(directory / f"{index}.mov", 1000) for index in range(UPLOAD_COUNT)]
    client.run_command("put", *clips)
    network.set_min_free_space("1000T")
    if not IS_CONTROL:
        outcome = client.try_command("rename", "0.mov", "first.mov", *RETRY_OPTION)
        require_condition(outcome.get_error_code() == "network_full", "the nodes refuse the record")

    start_time = time.monotonic()
    outcome = client.try_command("repair", "--all", *RETRY_OPTION)
    duration_s = time.monotonic() - start_time
    assert_no_bug(
        duration_s > MAX_DURATION_S,
        f"repair --all of {UPLOAD_COUNT} uploads with --retry-for {RETRY_DURATION_S}s: "
        f"{describe_outcome(outcome)} after {duration_s:.0f} s",
    )
