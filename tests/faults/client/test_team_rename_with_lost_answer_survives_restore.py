"""If the answer to a team's `rename` is lost, the command succeeds without storing its
record on the nodes. A restore without the log then undoes it, unless that home is used again.

In the control, the answer arrives.
"""

import time

from harness.administration import erase_log
from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_clips
from harness.programs import wait_until
from harness.team_network import TEAM, TEAM_NAME, list_upload_names


def test_team_rename_with_lost_answer_survives_restore(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(7, "--positions", 16)
    network.wait_for_nodes()
    owner = network.create_client("owner", BALANCE)
    team = owner.run_command("team", "create", TEAM_NAME)["account"]
    network.run_command("deposit", team, BALANCE, "--reference", "bank-1")
    owner.run_command("put", write_clips(directory / "Film", "clip.mov"), *TEAM)
    backup = network.create_backup()

    def count_records():
        return network.query_database("SELECT count(*) FROM catalog_records")[0][0]

    record_count = count_records()
    network.proxy.hold_replies = lambda: not IS_CONTROL and count_records() > record_count
    process = network.start_command(owner, "rename", "Film", "Movie", *TEAM)
    wait_until(lambda: count_records() > record_count, 30, "the ledger has the record")
    time.sleep(1)
    if not IS_CONTROL:
        network.proxy.close_connections()
    network.proxy.hold_replies = lambda: False
    outcome = network.wait_for_outcome(process)

    erase_log(network)
    for path in network.ledger_directory.glob("ledger.sqlite*"):
        path.unlink()
    network.run_command("restore", backup)
    network.ledgers[0].start()
    wait_until(lambda: network.try_command("invitations").exit_status == 0, 60, "the ledger is up")
    network.run_command("reconcile", "--no-payouts")
    recovered, _ = network.recover_client("recovered", network.copy_recovery_kit(owner))

    names = list_upload_names(recovered)
    assert_no_bug(
        outcome.exit_status == 0 and names != ["Movie"],
        f"rename: {describe_outcome(outcome)}; the recovered home lists {names}",
    )
