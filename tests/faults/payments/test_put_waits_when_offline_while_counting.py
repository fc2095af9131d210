"""A put that has connected waits up to 12 hours while its computer is offline.

The balance just covers the upload, so put first counts the unpaid chunks. The client goes offline
for OFFLINE_DURATION_S in that phase. In the control, it goes offline in the phase "saving".
"""

import contextlib
import subprocess
import time

import pytest

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

CLIENT_ADDRESS = "127.9.9.9"
OFFLINE_DURATION_S = 420
DROP_RULES = f"""
    add table ip offline
    add chain ip offline input {{ type filter hook input priority 0; }}
    add rule ip offline input ip saddr {CLIENT_ADDRESS} drop"""


@pytest.mark.slow
def test_put_waits_when_offline_while_counting(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_custom_nodes([[]] * 5)
    client = network.create_client("client", 1300)
    path = write_random_file(directory / "clip.mov", 10 * MIB)
    # The delay makes each phase of this small file last longer than the progress interval.
    network.proxy.reply_delay_s = 2
    process = network.start_command(
        client, "put", path, "--progress", "json", "--bind-address", CLIENT_ADDRESS
    )
    phase = b'"saving"' if IS_CONTROL else b'"counting"'
    wait_until(lambda: phase in network.read_stderr(process), 90, str(phase))
    subprocess.run(["nft", "-f", "-"], input=DROP_RULES.encode(), check=True)
    start_time = time.monotonic()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(OFFLINE_DURATION_S)
    offline_duration_s = time.monotonic() - start_time
    network.proxy.reply_delay_s = 0
    subprocess.run(["nft", "delete table ip offline"], check=True)
    outcome = network.wait_for_outcome(process)
    assert_no_bug(
        outcome.exit_status != 0,
        f"after {offline_duration_s:.0f} s offline, put ended with status {outcome.exit_status} "
        f"and error {outcome.get_error_code()}",
    )
