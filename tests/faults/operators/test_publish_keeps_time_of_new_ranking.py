"""`publish` refuses to move the time of protocol 3 once the ranking depends on it."""

import pytest

from harness.fault_network import FaultNetwork
from harness.fault_test import assert_no_bug


@pytest.mark.parametrize(
    "assignments",
    [("protocol_3_unix_time_s=1000",), ("protocol_3_unix_time_s=0", "max_position_count=64")],
    ids=["later_time", "earlier_ranking"],
)
def test_publish_keeps_time_of_new_ranking(stack, directory, assignments):
    network = FaultNetwork(directory, stack, slot_count=1024)
    network.start_ledgers()
    expected_text = network.network_file.read_text()
    outcome = network.try_command("publish", "--param", *assignments)
    assert_no_bug(
        outcome.exit_status != 2
        or "cannot change" not in outcome.stderr
        or network.network_file.read_text() != expected_text,
        f"publish prints {outcome.output}",
    )
