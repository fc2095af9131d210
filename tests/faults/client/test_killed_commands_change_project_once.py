"""Commands that are killed at random times and repeated change their project exactly once.

Two current homes and one of the previous release add cards, while two further homes repeat each
other's edits by their operation ids, the project is renamed, and the ledger restarts.
"""

import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.devnet import Client, ReleasedClient
from harness.fault_network import BALANCE, start_network
from harness.fault_test import assert_no_bug, describe_outcome, log_message
from harness.footage import describe_tree, write_clips

pytestmark = pytest.mark.slow

CARD_COUNT = 8
EDIT_COUNT = 6
MAX_ATTEMPT_COUNT = 40


def repeat_until_success(network, clients, generator, *arguments):
    """Kills each attempt after a random time, which grows with the number of attempts."""
    outcome = None
    for attempt in range(MAX_ATTEMPT_COUNT):
        process = network.start_command(generator.choice(clients), *arguments)
        try:
            outcome = network.wait_for_outcome(process, generator.uniform(0.05, 0.1 * 1.4**attempt))
        except subprocess.TimeoutExpired:
            process.kill()
            process.communicate()
            continue
        if outcome.exit_status == 0:
            log_message(arguments[0], "has succeeded after", attempt, "attempts")
            return
        assert_no_bug(outcome.exit_status != 75, f"{arguments}: {describe_outcome(outcome)}")
    pytest.fail(f"{arguments} has not succeeded: {outcome}")


def describe_cards(root):
    return sorted(
        (path.name.split(" (")[0], describe_tree(path)["clip.mov"]) for path in root.iterdir()
    )


@pytest.mark.parametrize("scope", ["account", "team"])
def test_killed_commands_change_project_once(stack, directory, scope):
    network = start_network(stack, directory, 5)
    owner = network.create_client("owner", BALANCE)
    kit = network.copy_recovery_kit(owner)
    uploaders = [Client(directory / "first"), Client(directory / "second")]
    uploaders.append(ReleasedClient(directory / "released"))
    editors = [owner, Client(directory / "editor")]
    options = ("--team", "Crew") if scope == "team" else ()
    if options:
        team = owner.run_command("team", "create", "Crew")["account"]
        owner.run_command("wallet", "transfer", team, BALANCE // 2, "--reference", "funds")
    for client in [*uploaders, editors[1]]:
        client.run_command("init", "--recovery-key", kit)
        if options:
            client.run_command("team", "join", team)
    for name in ("Kept", "Removed"):
        card = write_clips(directory / name, "clip.mov")
        link = owner.run_command("put", card, "--into", "Film", *options)["link"]
    # A second effect of any undo would restore this card.
    owner.run_command("rm", "Film/Removed", *options)
    (first,) = owner.run_command("ls", *options)["entries"]

    def add_cards(index):
        generator = random.Random(index)
        cards = [write_clips(directory / f"{index}/{n}/A", "clip.mov") for n in range(CARD_COUNT)]
        for card in cards:
            command = ("put", card, "--into", f"{link}/Day", *options)
            repeat_until_success(network, [uploaders[index]], generator, *command)
        return [("A", describe_tree(card)["clip.mov"]) for card in cards]

    def edit_project():
        generator = random.Random(len(uploaders))
        for index in range(EDIT_COUNT):
            for command in (("mv", f"{link}/Kept", f"{link}/Moved"), ("undo", link)) * 2:
                arguments = (*command, "--operation-id", index, *options)
                repeat_until_success(network, editors, generator, *arguments)
            repeat_until_success(network, editors, generator, "rename", link, index, *options)

    with ThreadPoolExecutor() as executor:
        additions = [executor.submit(add_cards, index) for index in range(len(uploaders))]
        edits = executor.submit(edit_project)
        time.sleep(5)
        network.stop_ledgers()
        network.start_ledgers()
        edits.result()
        expected_cards = sorted(card for addition in additions for card in addition.result())

    for client in [*editors, *uploaders]:
        entries = client.run_command("ls", *options)["entries"]
        names = [entry["name"] for entry in entries if entry["state"] == "saved"]
        assert_no_bug(names != [str(EDIT_COUNT - 1)], f"{client.home.name} lists {entries}")
    (last,) = [e for e in owner.run_command("ls", *options)["entries"] if e["state"] == "saved"]
    assert_no_bug(last["project_id"] != first["project_id"], f"{first} has become {last}")
    owner.run_command("get", last["name"], directory / "copy", *options)
    names = sorted(path.name for path in (directory / "copy").iterdir())
    assert_no_bug(names != ["Day", "Kept"], f"the project has {names}")
    cards = describe_cards(directory / "copy/Day")
    assert_no_bug(cards != expected_cards, f"the project has {cards}, not {expected_cards}")
