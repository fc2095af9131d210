"""After a restore without the log, lowering a member's budget erases what that member has
spent since the backup, so the lower budget allows more than the higher one did.

In the control, the restore has the log.
"""

from harness.administration import restore_in_place
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.team_network import TEAM, TEAM_NAME, Production


def test_lowered_budget_holds_after_restore(stack, directory):
    production = Production(stack, directory)
    writer = production.add_member("writer", "writer", "--budget", 10_000)
    backup = production.network.create_backup()
    outputs = [production.add_card(writer, name, "Film") for name in ("A001", "A002")]
    budget = sum(output["paid_amount"] for output in outputs)
    if IS_CONTROL:
        restore_in_place(production.network, backup)
    else:
        production.restore_without_log(backup)

    # The owner stops this member's spending at what it has reached.
    change = (TEAM_NAME, writer.get_account(), "--role", "writer", "--budget", budget)
    production.owner.run_command("team", "add", *change)
    outcome = writer.try_command("put", production.write_card("A003"), "--into", "Film", *TEAM)

    spent_amount = budget + outcome.output.get("paid_amount", 0)
    assert_no_bug(
        spent_amount > budget,
        f"put: {describe_outcome(outcome)}; the member has spent {spent_amount} of {budget}",
    )
