"""A corrupt row beyond the first 32,768 of the index is never repaired.

Three nodes store 34,000 chunks each, as many as 33 GiB of footage. All stop, and two lose their
disks. In the third, whose segments are intact, one bit of one row of chunks/index.sqlite flips.
After the restart that node must list all chunks again, and that row's clip must be readable.
In the control the flipped bit is in one of the first rows, which the start verifies.
"""

import contextlib
import shutil
import signal

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import wait_until
from harness.selected_chunks import upload_selected_chunks
from harness.store_faults import (
    create_large_stores,
    flip_row_bit,
    try_list_chunks,
    wait_for_equal_stores,
)

CHUNK_COUNT = 34_000
# One pass of the background verification takes 90 s.
REBUILD_TIMEOUT_S = 120


@pytest.mark.slow
def test_large_corrupt_index_is_rebuilt(directory):
    cluster = create_large_stores(directory, CHUNK_COUNT)
    first_byte = 0x00 if IS_CONTROL else 0xFF
    link, (address,) = upload_selected_chunks(cluster, "clip", 1, lambda key: key[0] == first_byte)
    addresses = wait_for_equal_stores(cluster.nodes)
    *other_nodes, holder = cluster.nodes
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
    for node in other_nodes:
        shutil.rmtree(node.data_directory / "chunks")
    flip_row_bit(holder, address)
    for node in cluster.nodes:
        node.start_process()

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: try_list_chunks(holder) >= addresses, REBUILD_TIMEOUT_S, "rebuild", 5)
    is_listed = try_list_chunks(holder) >= addresses
    outcome = cluster.try_client_command(
        "get", link, cluster.directory / "copy", "--retry-for", "20s"
    )
    assert_no_bug(
        not is_listed or outcome.exit_status != 0,
        f"the holder lists its {len(addresses)} intact chunks: {is_listed}; "
        f"get: {describe_outcome(outcome)}; the others have "
        f"{[node.get_status().get('chunk_count') for node in other_nodes]} chunks; "
        f"{holder.describe_status()}",
    )
