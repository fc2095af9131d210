"""P1: `revoke-node` must not count the copies of nodes that another ledger process has revoked.

All holders are revoked in a loop. The first ledger process dies before the last command, which
fails over to the second one. In the control, it stays up.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.ledger import create_ledger_network
from harness.postgresql import run_postgresql


def test_second_ledger_keeps_last_holder(stack, directory):
    serve_arguments = ("--database", stack.enter_context(run_postgresql()))
    network = stack.enter_context(create_ledger_network(directory, ledger_count=2))
    network.start_ledgers(*serve_arguments)
    network.add_nodes(5)
    client = network.create_client("client", 10**9)
    client.run_command("put", write_random_file(directory / "clip"), "--verify")
    network.start_ledgers(*serve_arguments)  # Starts the 5 s between two polls of the revocations.
    *other_ids, last_id = network.node_ids
    network.run_command("status", "--connect", network.endpoints[1])
    for node_id in other_ids:
        network.run_command("revoke-node", node_id)
    if not IS_CONTROL:
        network.ledgers[0].kill()
    outcome = network.try_command("revoke-node", last_id)
    assert_no_bug(
        outcome.exit_status == 0, f"revoking the last holder: {describe_outcome(outcome)}"
    )
