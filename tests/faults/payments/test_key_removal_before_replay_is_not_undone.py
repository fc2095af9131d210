"""A database from before the first replica set confirms changes that it later undoes.

The backup was made during the set-up, before the bootstrap nodes ran. It is restored while they are
down. `admin remove` must fail, or the removed key must stay without rights after they return.
In the control the backup is made once the replica set exists.
"""

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.programs import build_command, run_json_command
from harness.store_faults import try_wait_until

AMOUNT = 10**8


def test_key_removal_before_replay_is_not_undone(stack, directory):
    network = FaultNetwork(directory, stack)
    network.replica_node_count = 3
    network.start_ledgers()
    key_directory = directory / "treasurer"
    network.run_command("admin", "add", "treasurer", "--role=treasurer", "--output", key_directory)
    if not IS_CONTROL:
        backup = network.create_backup()
    network.add_nodes(5, "--positions", 16)
    network.wait_for_replicas()
    client = network.create_client("client", 1000)
    account = client.get_account()
    if IS_CONTROL:
        backup = network.create_backup()

    network.stop_nodes(range(3))
    network.stop_ledgers()
    for path in network.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    network.run_command("restore", backup)
    network.ledgers[0].start()
    try_wait_until(lambda: network.try_command("replica", "list").exit_status == 0, 30)
    removal = network.try_command("admin", "remove", "treasurer", "--timeout", "15s")
    network.start_nodes(range(3))
    require_condition(
        try_wait_until(lambda: network.run_command("replica", "list")["state"] == "writing", 90),
        "the ledger has replayed its log",
    )

    command = ("--dir", key_directory, "deposit", account, AMOUNT, "--reference", "bank-2")
    deposit = run_json_command(build_command("larkspur-ledger", *command))
    is_restore_pending = network.run_command("status")["is_restore_pending"]
    assert_no_bug(
        removal.exit_status == 0 and deposit.exit_status == 0,
        f"admin remove: {describe_outcome(removal)}; a deposit with the removed key: "
        f"{describe_outcome(deposit)}; the balance is {client.get_balance()}; "
        f"is_restore_pending is {is_restore_pending}",
    )
