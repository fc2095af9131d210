"""`put` must end once nothing has been saved for --retry-for, however many sources it has."""

import time

import pytest

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file

RETRY_DURATION_S = 10
MAX_DURATION_S = 5 * RETRY_DURATION_S
SOURCE_COUNT = 1 if IS_CONTROL else 10


@pytest.mark.parametrize("fault", ["full_nodes", "dead_nodes"])
@pytest.mark.known_bug
def test_put_of_many_sources_ends_after_retry_for(stack, directory, fault):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "earlier.mov", 1000))
    if fault == "full_nodes":
        network.set_min_free_space("1000T")
    else:
        network.stop_nodes(range(2, 7))
    clips = [
        write_random_file(directory / f"clips/{index}.mov", 1000) for index in range(SOURCE_COUNT)
    ]

    start_time = time.monotonic()
    outcome = client.try_command("put", *clips, "--retry-for", f"{RETRY_DURATION_S}s")
    elapsed_s = time.monotonic() - start_time

    require_condition(outcome.exit_status != 0, "the nodes store nothing")
    require_condition(outcome.output.get("chunk_count", 0) == 0, "no chunk was saved")
    assert_no_bug(
        elapsed_s > MAX_DURATION_S,
        f"with --retry-for {RETRY_DURATION_S}s and {SOURCE_COUNT} sources, `put` saved nothing and "
        f"ended after {elapsed_s:.0f} s with {describe_outcome(outcome)}",
    )
