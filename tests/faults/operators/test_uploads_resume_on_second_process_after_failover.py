"""Uploads must resume after a failover to a lagging copy, also on the second ledger process.

The first process dies with the primary database. In the control, the second one is restarted.
"""

from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network


def test_uploads_resume_on_second_process_after_failover(stack, directory):
    primary, copy = (DatabaseServer(stack, directory / "database", port) for port in (5433, 5434))
    primary.create_cluster()
    primary.start_server()
    network = stack.enter_context(create_ledger_network(directory, ledger_count=2))
    network.start_ledgers("--database", primary.get_url())
    network.add_nodes(5)
    client = network.create_client("client", BALANCE)
    network.run_command("status", "--connect", network.endpoints[1])
    copy.copy_cluster(primary)
    client.run_command("put", write_random_file(directory / "first"))

    network.ledgers[0].kill()
    primary.stop_server()
    copy.port = primary.port
    copy.start_server()
    if IS_CONTROL:
        network.ledgers[1].stop()
        network.ledgers[1].start()
    outcome = client.try_command("put", write_random_file(directory / "next"), "--retry-for", "30s")
    assert_no_bug(outcome.exit_status != 0, f"put: {outcome.output.get('error')}")
