"""A client of the previous release and a current one edit the same projects, and agree on them.

The earlier client copies the fields that it does not know, among them an operation's id.
"""

import pytest

from harness.devnet import ReleasedClient
from harness.fault_network import BALANCE, start_network
from harness.fault_test import assert_no_bug, describe_outcome
from harness.footage import write_clips

pytestmark = pytest.mark.slow


@pytest.fixture
def network(stack, directory):
    return start_network(stack, directory, 5)


@pytest.fixture
def clients(network, directory):
    current = network.create_client("current", BALANCE)
    released = ReleasedClient(directory / "released")
    released.run_command("init", "--recovery-key", network.copy_recovery_kit(current))
    return current, released


def list_uploads(client, *options):
    entries = client.run_command("ls", *options)["entries"]
    return [(entry["name"], entry["link"], entry["cost"]) for entry in entries]


def list_cards(client, name, *options):
    entries = client.run_command("ls", name, *options)["entries"]
    return sorted({entry["path"].split("/")[0] for entry in entries})


@pytest.mark.parametrize("scope", ["account", "team"])
def test_both_releases_edit_one_project(network, clients, directory, scope):
    current, released = clients
    options = ()
    if scope == "team":
        team = current.run_command("team", "create", "Crew")["account"]
        current.run_command("wallet", "transfer", team, BALANCE // 2, "--reference", "funds")
        released.run_command("team", "join", team)
        options = ("--team", "Crew")

    def add_card(client, name, project):
        card = write_clips(directory / name, "clip.mov")
        client.run_command("put", card, "--into", project, *options)

    add_card(released, "A", "Film")
    (first,) = current.run_command("ls", *options)["entries"]
    add_card(current, "B", "Film")
    removal = ("rm", "Film/B", "--operation-id", "once", *options)
    current.run_command(*removal)
    add_card(released, "C", "Film")
    released.run_command("undo", "Film", *options)
    current.run_command(*removal)
    released.run_command("mv", "Film/A", "Film/D", *options)
    released.run_command("rm", "Film/C", *options)
    current.run_command("undo", "Film", *options)
    released.run_command("rename", "Film", "Movie", *options)
    add_card(current, "E", "Movie")

    cards = [list_cards(client, "Movie", *options) for client in clients]
    assert_no_bug(cards != [["B", "C", "D", "E"]] * 2, f"the clients list {cards}")
    uploads = [list_uploads(client, *options) for client in clients]
    assert_no_bug(uploads[0] != uploads[1], f"the clients list {uploads}")
    (last,) = current.run_command("ls", *options)["entries"]
    assert_no_bug(last["project_id"] != first["project_id"], f"{first} has become {last}")


@pytest.mark.parametrize("removing_release", ["current", "released"])
@pytest.mark.parametrize("other_project", ["Film", "Other"])
def test_released_client_denies_verdict_of_removed_card(
    clients, directory, removing_release, other_project
):
    current, released = clients
    card, other_card = (write_clips(directory / name, "clip.mov") for name in ("A001", "A002"))
    link = current.run_command("put", card, "--into", "Film")["link"]
    # With "Film", the removal replaces a later link than `link`.
    current.run_command("put", other_card, "--into", other_project)
    verification = ("verify", f"{link}/A001", "--source", card, "--trust-cache")
    assert released.run_command(*verification)["safe_to_erase"]
    (current if removing_release == "current" else released).run_command("rm", "Film/A001")
    for client in (released, current):
        outcome = client.try_command(*verification)
        assert_no_bug(bool(outcome.output.get("safe_to_erase")), describe_outcome(outcome))


def test_released_client_verifies_on_full_nodes_after_removal(network, clients, directory):
    current, released = clients
    for name in ("A001", "A002"):
        current.run_command("put", write_clips(directory / name, "clip.mov"), "--into", "Film")
    current.run_command("rm", "Film/A001")
    network.set_min_free_space("1000T")
    for client in (released, current, released):
        outcome = client.try_command("verify", "--all")
        assert_no_bug(outcome.exit_status != 0, f"verify --all has {describe_outcome(outcome)}")
