"""While a writer's version is undecided, a later `rename` of its project is deferred, so later
uploads of the former name get other numbers. `Untitled (2)` then resolves to the wrong card.

In the control, the nodes answer.
"""

import pytest

from harness.fault_test import assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file
from harness.team_network import CLIP_SIZE, TEAM, Production, list_clip_paths

NUMBERED_NAME = "Untitled (2)"


@pytest.mark.parametrize("operation", ["get", "forget"])
def test_undecided_version_shifts_no_numbered_name(stack, directory, operation):
    production = Production(stack, directory, 5)
    owner, writer = production.owner, production.add_member("writer", "writer")
    second_owner = production.add_member("second_owner", "owner")
    for name in ("A001", "A002"):
        production.add_card(writer, name, "Untitled")
    owner.run_command("rename", "Untitled", "Day 1", *TEAM)
    for name in ("B001", "C001"):
        clip = write_random_file(directory / name / "Untitled" / f"{name}.mov", CLIP_SIZE)
        writer.run_command("put", clip.parent, *TEAM)
    paths = list_clip_paths(owner)
    require_condition(f"{NUMBERED_NAME}/C001.mov" in paths, f"C001 is {NUMBERED_NAME}: {paths}")

    if operation == "get":
        output_directory = directory / "output"
        arguments = ("get", NUMBERED_NAME, output_directory, "--retry-for", "3m")
        outcome = production.run_across_outage(second_owner, *arguments)
        names = sorted(path.name for path in output_directory.rglob("*.mov"))
        assert_no_bug(
            "B001.mov" in names,
            f"get '{NUMBERED_NAME}', which has C001.mov: {describe_outcome(outcome)}, {names}",
        )
        return
    arguments = ("forget", NUMBERED_NAME, "--retry-for", "3m")
    outcome = production.run_across_outage(second_owner, *arguments)
    paths = list_clip_paths(owner)
    assert_no_bug(
        "Untitled/B001.mov" not in paths,
        f"forget '{NUMBERED_NAME}', which has C001.mov: {describe_outcome(outcome)}; now {paths}",
    )
