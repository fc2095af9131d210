"""A home that cannot validate a writer's version ignores the owner's later `rename`,
so `put --into` with the new name creates a second project.

In the control, the nodes answer when the command starts.
"""

import pytest

from harness.fault_test import assert_no_bug, describe_outcome
from harness.team_network import TEAM, Production, list_upload_names


@pytest.mark.parametrize("role", ["writer", "owner"])
def test_undecided_version_forks_no_renamed_project(stack, directory, role):
    production = Production(stack, directory)
    writer, member = production.add_member("writer", "writer"), production.add_member("other", role)
    production.add_card(production.owner, "A001", "Film")
    production.add_card(writer, "B001", "Film")
    production.owner.run_command("rename", "Film", "Movie", *TEAM)

    card = production.write_card("C001")
    outcome = production.run_across_outage(member, "put", card, "--into", "Movie", "--verify")

    names = list_upload_names(production.owner)
    assert_no_bug(names != ["Movie"], f"put: {describe_outcome(outcome)}; ls lists {names}")
