"""One failover under uploads. tests/failover/campaign.py has the other faults."""

from failover.replicated_network import run_replicated_network


def test_uploads_survive_death_of_ledger_process_and_primary(tmp_path):
    with run_replicated_network(tmp_path, client_count=2) as system:
        primary = system.database.wait_for_roles()["leader"]
        system.network.ledgers[0].kill()
        primary.kill()
        system.load.wait_for_progress()
