"""If `invite` says that its repetition has the effect only once, that is true.

The answer is lost after the commit. In the control it arrives, and the command is not repeated.
"""

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition

INVITATION_COUNT = 2


def test_repeated_invite_creates_invitations_once(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.wait_for_replicas()
    if not IS_CONTROL:
        query = "SELECT 1 FROM invitations"
        network.proxy.hold_replies = lambda: bool(network.query_database(query))
    command = ("invite", "--count", INVITATION_COUNT, "--timeout", "5s")
    first = network.try_command(*command)
    network.proxy.hold_replies = lambda: False
    require_condition(IS_CONTROL or first.exit_status != 0, "the first command fails")
    if "only once" in str(first.output):
        network.run_command(*command)

    invitations = network.run_command("invitations")["invitations"]
    valid_count = sum(not invitation["is_revoked"] for invitation in invitations)
    assert_no_bug(
        valid_count != INVITATION_COUNT,
        f"{valid_count} invitations are valid; the first command printed {first.output}",
    )
