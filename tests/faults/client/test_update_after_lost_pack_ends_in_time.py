"""An update that adds nothing keeps to `--retry-for` if earlier copies of its files are lost.

The chunks of 100 small files are lost, and a first update of 66 of them saves numbered copies.
In the control, no chunk is lost.
"""

import time

import pytest

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.formats import corrupt_all_copies, execute_sql

RETRY_DURATION_S = 10


@pytest.mark.slow
def test_update_after_lost_pack_ends_in_time(stack, directory):
    client = start_devnet(stack, directory).client
    takes = [write_random_file(directory / f"A/{index:03}.wav", 40_000) for index in range(100)]
    client.run_command("put", directory / "A", "--into", "Film")
    query = "SELECT address FROM saved_chunks WHERE size > 500000"
    addresses = [address for (address,) in execute_sql(client.home / "state.sqlite", query)]
    corrupt_all_copies(directory, [] if IS_CONTROL else addresses)
    for take in takes[::3]:
        take.unlink()
    arguments = (directory / "A", "--into=Film", "--update", f"--retry-for={RETRY_DURATION_S}s")
    client.run_command("put", *arguments)

    start_time = time.monotonic()
    added_count = client.run_command("put", *arguments)["added_file_count"]
    duration_s = time.monotonic() - start_time
    assert_no_bug(
        duration_s > 3 * RETRY_DURATION_S, f"adding {added_count} files took {duration_s:.0f} s"
    )
