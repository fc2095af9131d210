"""`get` must end once nothing has been fetched for --retry-for, however large the card is.

Each file has a chunk of its own, so 64 files fill the read-ahead, as one clip of 64 MiB does.
"""

import time

import pytest

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file
from harness.formats import corrupt_all_copies, execute_sql
from harness.selected_chunks import find_anchor_name

RETRY_DURATION_S = 10
MAX_DURATION_S = 7 * RETRY_DURATION_S
FILE_COUNT = 32 if IS_CONTROL else 384
FILE_SIZE = 256


@pytest.mark.known_bug
def test_get_of_unavailable_card_ends_after_retry_for(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    for index in range(FILE_COUNT):
        write_random_file(directory / f"card/{index:04}/{find_anchor_name(FILE_SIZE)}", FILE_SIZE)
    link = client.run_command("put", directory / "card")["link"]
    query = "SELECT address FROM saved_chunks WHERE size = ?"
    rows = execute_sql(client.home / "state.sqlite", query, FILE_SIZE)
    corrupt_all_copies(devnet.directory, [address for (address,) in rows])

    start_time = time.monotonic()
    output_directory = directory / "output"
    outcome = client.try_command("get", link, output_directory, "--retry-for", RETRY_DURATION_S)
    elapsed_s = time.monotonic() - start_time

    require_condition(outcome.exit_status != 0, "no node supplies the data")
    restored_paths = list(output_directory.glob(f"*/{find_anchor_name(FILE_SIZE)}"))
    require_condition(not restored_paths, "no file was restored")
    assert_no_bug(
        elapsed_s > MAX_DURATION_S,
        f"with --retry-for {RETRY_DURATION_S}s, `get` fetched none of {FILE_COUNT} files and ended "
        f"after {elapsed_s:.0f} s with {describe_outcome(outcome)}",
    )
