"""An owner's `rename` that returns from its home after a restore rejects a writer's later
addition, which then is in no listing.

In the control, the nodes have the record of the `rename`. That sometimes loses the card too.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.team_network import TEAM, Production, list_clip_paths


def test_returned_rename_keeps_later_writer_card(stack, directory):
    production = Production(stack, directory)
    network, owner = production.network, production.owner
    writer = production.add_member("writer", "writer")
    production.add_card(writer, "A001", "Film")
    owner.run_command("ls", *TEAM)
    backup = network.create_backup()

    # Only the ledger and the owner's home get this record.
    stopped_indexes = [] if IS_CONTROL else range(len(network.nodes))
    network.stop_nodes(stopped_indexes)
    owner.try_command("rename", "Film", "Movie", "--retry-for", "3s", *TEAM)
    network.start_nodes(stopped_indexes)
    production.restore_without_log(backup)
    production.add_card(writer, "B001", "Film")
    paths = list_clip_paths(writer)
    assert_no_bug(
        not any(path.endswith("/B001.mov") for path in paths),
        f"put of B001 has succeeded, and the team's clips are {paths}",
    )

    owner.run_command("ls", *TEAM)

    paths = list_clip_paths(writer)
    assert_no_bug(
        not any(path.endswith("/B001.mov") for path in paths),
        f"put of B001 has succeeded, and after the owner's ls the team's clips are {paths}",
    )
