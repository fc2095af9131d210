"""P2, C29, C32: a name must not resolve in a catalog whose newest records are known to be missing.

After a ledger restore, one command of the second home runs during a short outage of the nodes.
In the control, the nodes stay up.
"""

import pytest

from harness.administration import erase_log, restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_clips
from harness.formats import corrupt_all_copies, execute_sql

ACCEPT_COMMAND = ("repair", "--all", "--accept-lost-records")


def list_names(client, *arguments):
    key = "path" if arguments else "name"
    return sorted(entry[key] for entry in client.run_command("ls", *arguments)["entries"])


@pytest.fixture
def homes(stack, directory):
    network = start_network(stack, directory, 5)
    laptop = network.create_client("laptop", BALANCE)
    laptop.run_command("put", write_clips(directory / "A001", "a.mov"), "--into", "Film")
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(laptop))
    backup = network.create_backup()
    card = write_clips(directory / "B001", "b.mov")
    laptop.run_command("put", card, "--into", "Film", "--verify")
    erase_log(network)
    restore_in_place(network, backup)
    editor.try_command("wallet", "balance")
    network.run_command("reconcile", "--no-payouts")
    stopped_indexes = [] if IS_CONTROL else range(5)
    network.stop_nodes(stopped_indexes)
    editor.try_command("ls")
    network.start_nodes(stopped_indexes)
    return laptop, editor


def test_get_fetches_no_stale_project(homes, directory):
    outcome = homes[1].try_command("get", "Film", directory / "copy", "--retry-for", "1m")
    names = sorted(path.name for path in (directory / "copy").glob("*"))
    assert_no_bug(
        outcome.exit_status == 0 and names != ["A001", "B001"],
        f"get: {describe_outcome(outcome)}, {names}, {outcome.output}, {outcome.stderr!r}",
    )


def test_put_forks_no_project(homes, directory):
    card = write_clips(directory / "C001", "c.mov")
    outcome = homes[1].try_command("put", card, "--into", "Film", "--verify")
    names = [entry["name"] for entry in homes[0].run_command("ls")["entries"]]
    assert_no_bug(
        names != ["Film"],
        f"put: {describe_outcome(outcome)}; ls: {names}; "
        f"ls Film: {describe_outcome(homes[0].try_command('ls', 'Film'))}",
    )


def lose_newest_records(stack, directory):
    """Afterwards, only the home `laptop` has the records that add card B to the project."""
    network = start_network(stack, directory, 5)
    laptop = network.create_client("laptop", BALANCE)
    cards = [write_clips(directory / name, "clip.mov") for name in "ABC"]
    link = laptop.run_command("put", cards[0], "--into", "Film")["link"]
    backup = network.create_backup()
    laptop.run_command("put", cards[1], "--into", "Film")
    erase_log(network)
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    rows = execute_sql(laptop.home / "state.sqlite", "SELECT address FROM catalog_records")
    corrupt_all_copies(network.directory, [address for (address,) in rows])
    return network, laptop, cards, link


@pytest.mark.slow
def test_missing_record_fails_names(stack, directory):
    network, laptop, cards, link = lose_newest_records(stack, directory)
    editor, recovery = network.recover_client("editor", network.copy_recovery_kit(laptop))
    for command in (
        ("get", "Film", directory / "copy"),
        ("put", cards[2], "--into", "Film"),
        ("rename", link, "Other"),
        ("forget", "Film"),
    ):
        outcome = editor.try_command(*command)
        assert_no_bug(outcome.exit_status != 75, f"{command[0]}: {describe_outcome(outcome)}")
    assert recovery.output["upload_count"] is None
    editor.run_command("get", link, directory / "copy")
    assert editor.run_command("put", cards[2], "--verify")["safe_to_erase"]


@pytest.mark.slow
def test_accepted_loss_unblocks_names(stack, directory):
    network, laptop, cards, _ = lose_newest_records(stack, directory)
    kit_path = network.copy_recovery_kit(laptop)
    editor, _ = network.recover_client("editor", kit_path)
    outcome = editor.try_command("repair", "--all")
    assert "--accept-lost-records" in outcome.output["error"]["message"]
    assert editor.run_command(*ACCEPT_COMMAND)["lost_record_count"] == 1
    editor.run_command("put", cards[2], "--into", "Film")
    other, recovery = network.recover_client("other", kit_path)
    assert recovery.output["upload_count"] == 1
    other.run_command("rename", "Film", "Renamed")
    # A record that returns after its loss was accepted counts again.
    laptop.run_command("repair", "--all")
    assert list_names(editor) == ["Film", "Renamed"]
    assert list_names(laptop, "Film") == ["A", "A/clip.mov", "B", "B/clip.mov"]
    assert list_names(laptop, "Renamed") == ["A", "A/clip.mov", "C", "C/clip.mov"]


@pytest.mark.slow
def test_loss_is_not_accepted_during_outage(stack, directory):
    network, laptop, _, _ = lose_newest_records(stack, directory)
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(laptop))
    network.stop_nodes(range(5))
    outcome = editor.try_command(*ACCEPT_COMMAND, "--retry-for", "3s")
    assert outcome.exit_status == 75, describe_outcome(outcome)
    network.start_nodes(range(5))
    assert editor.try_command("ls", "Film").get_error_code() == "unavailable"


def test_record_from_other_home_unblocks_names(stack, directory):
    network, laptop, _, _ = lose_newest_records(stack, directory)
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(laptop))
    # With a cursor that the restored log lacks, `ls` sends the record, but only to the ledger.
    execute_sql(laptop.home / "state.sqlite", "UPDATE catalog_cursor SET sequence = 1000")
    laptop.run_command("ls")
    assert list_names(editor, "Film") == ["A", "A/clip.mov", "B", "B/clip.mov"]
