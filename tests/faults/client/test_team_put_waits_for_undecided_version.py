"""A team's `put --into` ends after 25 s of an outage, whatever `--retry-for` says, if another
writer has added to the project since this home's last command.

In the control, this home has validated that addition before the same outage.
"""

import time

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.team_network import OUTAGE_DURATION_S, TEAM, Production


def test_team_put_waits_for_undecided_version(stack, directory):
    production = Production(stack, directory)
    network, owner = production.network, production.owner
    production.add_card(owner, "A001", "Film")
    production.add_card(production.add_member("writer", "writer"), "B001", "Film")
    if IS_CONTROL:
        owner.run_command("ls", *TEAM)
    card = production.write_card("C001")

    network.stop_nodes()
    options = ("--into", "Film", "--retry-for", "10m", *TEAM)
    process = network.start_command(owner, "put", card, *options)
    time.sleep(OUTAGE_DURATION_S)
    network.start_nodes()
    outcome = network.wait_for_outcome(process)

    assert_no_bug(
        outcome.exit_status != 0,
        f"put --retry-for 10m: {describe_outcome(outcome)} after "
        f"{outcome.output.get('elapsed_s', 0):.0f} s, in an outage of {OUTAGE_DURATION_S} s",
    )
