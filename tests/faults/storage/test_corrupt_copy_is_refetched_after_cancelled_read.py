"""A corrupt copy that a cancelled read has found is unlisted, and never fetched again.

A fifth node joins and fetches a file. Its copies then decay. `get` is interrupted while that node
handles a corrupt copy. The node must fetch every chunk that it has unlisted again.
In the control each `get` runs to its end.
"""

import contextlib
import signal
import subprocess
import time

import pytest

from harness.cluster import Cluster
from harness.cluster_node import corrupt_chunks
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB
from harness.programs import wait_until

GET_COUNT = 12
# The holders offer a new chunk to each other for this long, which would replace a lost copy.
HINTED_HANDOFF_DELAY_S = 45
# The bound of a repair that no link limits.
REPAIR_TIMEOUT_S = 120


@pytest.mark.slow
def test_corrupt_copy_is_refetched_after_cancelled_read(directory):
    cluster = Cluster(directory)
    for _ in range(4):
        cluster.add_node()
    cluster.wait_until_active()
    link = cluster.upload_file(32 * MIB)["link"]
    addresses = cluster.wait_for_copies(4)
    member = cluster.add_node()
    cluster.wait_until_active()
    cluster.wait_for_copies(5)
    time.sleep(HINTED_HANDOFF_DELAY_S)
    corrupt_chunks(member, MIB)
    damage_log_path = member.data_directory / "chunks/damaged-records"

    def get_damage_log_size():
        return damage_log_path.stat().st_size if damage_log_path.exists() else 0

    for index in range(GET_COUNT):
        previous_size = get_damage_log_size()
        command = Client(directory / "home").build_command("get", link, directory / f"copy-{index}")
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            while process.poll() is None and get_damage_log_size() == previous_size:
                time.sleep(0.001)
            if not IS_CONTROL:
                process.send_signal(signal.SIGINT)
        (directory / f"copy-{index}").unlink(missing_ok=True)
        time.sleep(0.3)
    require_condition(get_damage_log_size() > 0, "a read has found a corrupt copy")

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: member.list_chunks() >= addresses, REPAIR_TIMEOUT_S, "repair", 1)
    # The scrubber may have unlisted another copy just now.
    missing_addresses = addresses - member.list_chunks()
    time.sleep(5)
    missing_addresses -= member.list_chunks()
    assert_no_bug(
        missing_addresses,
        f"the member lacks {len(missing_addresses)} of {len(addresses)} chunks, which 4 others "
        f"hold; {member.describe_status()}",
    )
