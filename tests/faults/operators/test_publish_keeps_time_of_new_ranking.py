"""`publish` refuses to move the time of protocol 3 once the ranking depends on it."""

from harness.fault_network import start_network
from harness.fault_test import assert_no_bug


def test_publish_keeps_time_of_new_ranking(stack, directory):
    network = start_network(stack, directory, 0)
    outcome = network.try_command("publish", "--param", "protocol_3_unix_time_s=1000")
    assert_no_bug("cannot change" not in outcome.stderr, f"publish prints {outcome.output}")
