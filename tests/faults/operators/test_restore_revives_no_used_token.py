"""Regression: a single-use token that was used since the backup registers a second node after
`restore` and `reconcile`. In the control the backup is taken after the first registration.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.node_process import NodeProcess


def prepare_node(network: LedgerNetwork, index: int, token: str) -> NodeProcess:
    settings = {
        "data_dir": network.directory / f"extra{index}",
        "network": network.network_file,
        "capacity": "1G",
        "listen": f"127.199.{index}.1:17401",
        "status_listen": "127.0.0.1:0",
        "invite": token,
        "payout_account": network.create_client(f"volunteer{index}").get_account(),
    }
    return NodeProcess(settings, network.directory / f"extra{index}.log")


def test_restore_revives_no_used_token(directory, restore_ledger):
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(5)
        token = network.run_command("invite")["tokens"][0]
        if not IS_CONTROL:
            network.run_command("backup", directory / "backup")
        with prepare_node(network, 1, token) as first, prepare_node(network, 2, token) as second:
            first.start()
            first.wait_for_state("active")
            if IS_CONTROL:
                network.run_command("backup", directory / "backup")
            restore_ledger(network, directory / "backup")
            network.run_command("reconcile", "--no-payouts")
            second.start()
            try:
                second.wait_for_state("active")
            except (RuntimeError, TimeoutError) as error:
                print(str(error).strip().splitlines()[-1])
            node_count = network.run_command("status")["registered_node_count"] - 5
            assert_no_bug(
                node_count > 1, f"the single-use token has registered {node_count} node(s)"
            )
