"""A home that cannot validate a writer's version ignores the owner's later `rm` or
`forget`, and so calls a card safe to erase to which no name leads.

In the control, the nodes answer when the command starts.
"""

import pytest

from harness.fault_test import assert_no_bug, describe_outcome
from harness.team_network import TEAM, Production, list_clip_paths


@pytest.mark.parametrize("edit", ["rm", "forget"])
def test_undecided_version_denies_verdict(stack, directory, edit):
    production = Production(stack, directory)
    first_writer, second_writer = (production.add_member(name, "writer") for name in "12")
    card = production.write_card("A001")
    link = first_writer.run_command("put", card, *TEAM)["link"]
    production.add_card(second_writer, "B001", "A001")
    if edit == "rm":
        production.owner.run_command("rm", "A001/A001.mov", *TEAM)
        command = ("verify", link, "--source", card, "--retry-for", "2m")
    else:
        production.owner.run_command("forget", "A001", *TEAM)
        command = ("put", card, "--verify")

    outcome = production.run_across_outage(first_writer, *command)

    paths = list_clip_paths(production.owner)
    is_listed = any(path.endswith("/A001.mov") for path in paths)
    is_safe = outcome.output.get("safe_to_erase")
    assert_no_bug(
        is_safe and not is_listed,
        f"{command[0]}: {describe_outcome(outcome)}, safe_to_erase is {is_safe}, "
        f"and the team's clips are {paths}",
    )
