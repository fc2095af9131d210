"""`put --verify` of several cards waits for missing copies once, not for each card.

Only four of five nodes run. In the control, all do.
"""

import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file

RETRY_DURATION_S = 10
MAX_DURATION_S = 9 * RETRY_DURATION_S


@pytest.mark.slow
def test_verdicts_share_wait_for_copies(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    cards = [write_random_file(directory / f"A00{index}/a.mov", 1000).parent for index in range(4)]
    network.stop_nodes([] if IS_CONTROL else [4])

    start_time = time.monotonic()
    process = network.start_command(
        client, "put", *cards, "--verify", f"--retry-for={RETRY_DURATION_S}s"
    )
    sources = network.wait_for_outcome(process).output["sources"]
    duration_s = time.monotonic() - start_time
    assert_no_bug(duration_s > MAX_DURATION_S, f"put has ended after {duration_s:.0f} s")
    codes = [source.get("error", {}).get("code") for source in sources]
    assert codes == [None if IS_CONTROL else "under_replicated"] * len(cards)
