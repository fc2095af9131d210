"""An unused token registers a node after a power loss that erases one log replica of three.

The database and two copies of the log are intact. In the control, no replica is erased.
"""

import shutil

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import build_command, run_json_command, wait_until


def test_invitation_survives_replica_disk_loss(stack, directory):
    network = start_network(stack, directory, 3)
    account = network.create_client("volunteer").get_account()
    token = network.run_command("invite")["tokens"][0]

    network.stop_ledgers()
    replicas = network.log_replicas.daemons
    for replica in replicas:
        replica.kill()
    if not IS_CONTROL:
        shutil.rmtree(replicas[0].command[replicas[0].command.index("--dir") + 1])
    for replica in replicas:
        replica.start()
    network.start_ledgers()
    wait_until(lambda: network.run_command("status")["log_state"] == "writing", 60, "it writes")
    if network.run_command("status")["is_restore_pending"]:
        network.run_command("reconcile", "--no-payouts")

    command = build_command("larkspur-node", "init", "--config", directory / "new.toml")
    command += ["--data-dir", str(directory / "new"), "--network", str(network.network_file)]
    command += ["--invite", token, "--payout-account", account, "--capacity", "1T"]
    outcome = run_json_command([*command, "--listen", network.get_node_endpoint(7)])
    assert_no_bug(outcome.exit_status != 0, f"the registration prints {outcome.output}")
