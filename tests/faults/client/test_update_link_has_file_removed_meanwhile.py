"""`put --update` succeeds with a link that lacks a file that it has counted as unchanged.

While the update uploads a new clip, another computer removes an older clip from the project. The
update must fail, or its link must have every file of the source.
In the control nothing is removed.
"""

import signal

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_update_link_has_file_removed_meanwhile(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    other_client, recovery = network.recover_client("other", network.copy_recovery_kit(client))
    recovery.require_success()
    source = directory / "shoot"
    write_random_file(source / "old.mov", 2 * MIB)
    write_random_file(source / "other.mov", 2 * MIB)
    client.run_command("put", source, "--update")
    write_random_file(source / "new.mov", 96 * MIB)

    payment_count = network.count_payments()
    process = network.start_command(client, "put", source, "--update")
    wait_until(lambda: network.count_payments() > payment_count, 60, "the update pays", 0.01)
    process.send_signal(signal.SIGSTOP)
    require_condition(process.poll() is None, "the update runs")
    if not IS_CONTROL:
        other_client.run_command("rm", "shoot/old.mov")
    process.send_signal(signal.SIGCONT)
    outcome = network.wait_for_outcome(process)

    names = []
    if outcome.exit_status == 0:
        client.run_command("get", outcome.output["link"], directory / "copy")
        names = sorted(path.name for path in (directory / "copy").rglob("*.mov"))
    assert_no_bug(
        outcome.exit_status == 0 and "old.mov" not in names,
        f"put --update: {describe_outcome(outcome)}; its link has {names}",
    )
