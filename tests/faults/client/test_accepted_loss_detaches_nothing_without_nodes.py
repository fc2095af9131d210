"""`repair --all --accept-lost-records` that reaches no node fails, but has detached
every writer's version that this home had not validated, in all projects and for ever.

In the control, the nodes answer.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.team_network import TEAM, Production, list_clip_paths, list_upload_names


def test_accepted_loss_detaches_nothing_without_nodes(stack, directory):
    production = Production(stack, directory)
    writer = production.add_member("writer", "writer")
    for project in ("Film", "Advert"):
        for index in range(3):
            production.add_card(writer, f"{project}{index}", project, "--verify")
    expected_paths = list_clip_paths(writer)

    stopped_indexes = [] if IS_CONTROL else range(len(production.network.nodes))
    production.network.stop_nodes(stopped_indexes)
    # The error of `ls`, `get` and `put --into` names this command.
    repair = ("repair", "--all", "--accept-lost-records", "--retry-for", "3s")
    outcome = production.owner.try_command(*repair, *TEAM)
    production.network.start_nodes(stopped_indexes)

    paths = list_clip_paths(writer)
    assert_no_bug(
        paths != expected_paths,
        f"repair: {describe_outcome(outcome)}; ls then lists {list_upload_names(writer)}, and Film "
        f"has {[path for path in paths if path.startswith('Film/')]}",
    )
