"""C31, C33: the guide's recovery with an older kit must not cost the other computer its uploads.

In the control, the recovery starts from the newest kit.
"""

import shutil

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_clips, write_random_file


def rotate_with_treasurer(network, client):
    outcome = client.try_command("key", "rotate")
    if outcome.exit_status != 0:
        message = outcome.output["error"]["message"]
        network.run_command(*message.split("`larkspur-ledger ")[1].split("`")[0].split())
        client.run_command("key", "rotate")


def recover_after_theft(stack, directory, rotation_count):
    network = start_network(stack, directory, 5)
    desktop = network.create_client("desktop", BALANCE)
    first_kit = shutil.copy(desktop.home / "recovery-kit.txt", directory / "first-kit")
    for _ in range(rotation_count):
        desktop.run_command("key", "rotate")
    desktop.run_command("put", write_random_file(directory / "clip"), "--verify")
    laptop, _ = network.recover_client("laptop", desktop.kit_copy_path if IS_CONTROL else first_kit)
    rotate_with_treasurer(network, laptop)
    return network, desktop, laptop


def test_new_kit_lists_uploads_of_other_home(stack, directory):
    _, desktop, laptop = recover_after_theft(stack, directory, 1)
    desktop.run_command("init", "--recovery-key", laptop.kit_copy_path)
    desktop.run_command("key", "rotate")
    listing, check = desktop.try_command("ls"), desktop.try_command("verify", "--all")
    assert_no_bug(
        len(listing.output["entries"]) != 1,
        f"ls: {describe_outcome(listing)}, {len(listing.output['entries'])} uploads, "
        f"{listing.stderr!r}; verify --all: {describe_outcome(check)}",
    )


def test_other_home_accepts_only_valid_kit(stack, directory):
    _, desktop, laptop = recover_after_theft(stack, directory, 2)
    outcome = desktop.try_command("init", "--recovery-key", laptop.kit_copy_path)
    assert_no_bug(
        outcome.exit_status != 0,
        f"init: {outcome.output.get('error')}; ls: {describe_outcome(desktop.try_command('ls'))}",
    )


def test_disabled_kit_replaces_no_valid_secret(stack, directory):
    network, desktop, laptop = recover_after_theft(stack, directory, 1)
    laptop.run_command("put", write_random_file(directory / "later"), "--verify")
    # The user finds the mislaid kit, and tries it to get the missing upload back.
    outcomes = {"init": laptop.try_command("init", "--recovery-key", desktop.kit_copy_path)}
    outcomes["ls"] = laptop.try_command("ls")
    # The error of `ls` advises this command.
    outcomes["rotate"] = laptop.try_command("key", "rotate")
    outcomes["recovery"] = network.recover_client("new", laptop.kit_copy_path)[1]
    assert_no_bug(
        outcomes["ls"].exit_status != 0 or outcomes["recovery"].exit_status != 0,
        "; ".join(f"{name}: {describe_outcome(outcome)}" for name, outcome in outcomes.items()),
    )


def test_undecrypted_record_resolves_no_stale_project(stack, directory):
    network = start_network(stack, directory, 5)
    desktop = network.create_client("desktop", BALANCE)
    first_kit = shutil.copy(desktop.home / "recovery-kit.txt", directory / "first-kit")
    desktop.run_command("put", write_clips(directory / "A", "clip.mov"), "--into", "Film")
    desktop.run_command("key", "rotate")
    desktop.run_command("put", write_clips(directory / "B", "clip.mov"), "--into", "Film")
    laptop, _ = network.recover_client("laptop", desktop.kit_copy_path if IS_CONTROL else first_kit)
    rotate_with_treasurer(network, laptop)
    outcome = laptop.try_command("get", "Film", directory / "copy")
    names = sorted(path.name for path in (directory / "copy").glob("*"))
    assert_no_bug(
        outcome.exit_status == 0 and names != ["A", "B"],
        f"get succeeded with {names}: {outcome.stderr!r}",
    )
