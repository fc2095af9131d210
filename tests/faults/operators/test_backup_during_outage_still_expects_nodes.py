"""A restore without the log waits for the nodes, also if the backup is from a network outage.

The ledger's host cannot reach any node during one census, and the daily backup follows. In the
control a second census, after the outage, precedes the backup. At the restore most nodes are
switched off, so they drop packets.
"""

import subprocess

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.ledger import NODE_PORT
from harness.programs import wait_until

NODE_COUNT = 14
RUNNING_NODE_COUNT = 4
CHUNK_COUNT = 200


def add_firewall_rule(rule):
    rules = f"""table ip outage {{ chain output {{
        type filter hook output priority 0
        {rule}
    }}; }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def wait_for_online_nodes(network, expected_count):
    def has_expected_count():
        network.try_command("status")
        states = [node["state"] for node in network.run_command("nodes")["nodes"]]
        return len(states) - states.count("offline") == expected_count

    wait_until(has_expected_count, 120, f"a census reaches {expected_count} nodes")


def test_backup_during_outage_still_expects_nodes(stack, directory):
    network = start_network(stack, directory, NODE_COUNT)
    payer = network.create_client("payer", BALANCE)
    wait_for_online_nodes(network, NODE_COUNT)
    ledger_host = network.endpoints[0].split(":")[0]
    add_firewall_rule(f"ip saddr {ledger_host} tcp dport {NODE_PORT} reject with tcp reset")
    wait_for_online_nodes(network, 0)
    backup = None if IS_CONTROL else network.create_backup()
    subprocess.run(["nft", "delete", "table", "ip", "outage"], check=True)
    wait_for_online_nodes(network, NODE_COUNT)
    backup = backup or network.create_backup()
    payer.run_command("put", network.write_small_chunks("card", CHUNK_COUNT))
    expected_balance = payer.get_balance()

    erase_log(network)
    for index in range(RUNNING_NODE_COUNT, NODE_COUNT):
        network.nodes[index].stop()
        add_firewall_rule(f"ip daddr {network.get_node_endpoint(index).split(':')[0]} drop")
    restore_in_place(network, backup)
    outcome = payer.try_command("wallet", "balance", "--retry-for", "60s")
    assert_no_bug(
        outcome.exit_status == 0,
        f"with {RUNNING_NODE_COUNT} of {NODE_COUNT} nodes, `wallet balance` ends with "
        f"{describe_outcome(outcome)}: {outcome.output}; the true balance is {expected_balance}",
    )
