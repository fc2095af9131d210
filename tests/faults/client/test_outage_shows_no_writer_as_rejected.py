"""During an outage of the nodes, `team list` succeeds and shows an honest writer's additions
as REJECTED, for which the guide tells the owner to remove that member.

In the control, the nodes answer.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.team_network import TEAM_NAME, Production


def test_outage_shows_no_writer_as_rejected(stack, directory):
    production = Production(stack, directory)
    writer = production.add_member("writer", "writer")
    for name in ("A001", "A002", "A003"):
        production.add_card(writer, name, "Film")
    if not IS_CONTROL:
        production.network.stop_nodes()

    outcome = production.owner.try_command("team", "list", TEAM_NAME, "--retry-for", "3s")

    counts = [member["rejected_record_count"] for member in outcome.output.get("members", [])]
    assert_no_bug(
        outcome.exit_status == 0 and any(counts),
        f"team list: {describe_outcome(outcome)}, rejected_record_count is {counts}",
    )
