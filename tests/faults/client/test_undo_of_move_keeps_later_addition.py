"""`undo` must get past a move whose old path a later upload has created again."""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def list_files(client):
    entries = client.run_command("ls", "Film")["entries"]
    return sorted(entry["path"] for entry in entries if entry["type"] == "file")


def test_undo_of_move_keeps_later_addition(stack, directory):
    client = start_network(stack, directory).create_client("client", BALANCE)
    for name in ("A001", "B001", "B002"):
        write_random_file(directory / name / f"{name}.mov", 5000)
    client.run_command("put", directory / "A001", "--into", "Film/Day01")
    client.run_command("put", directory / "B001", "--into", "Film/Day2")
    client.run_command("rm", "Film/Day01")
    client.run_command("mv", "Film/Day2", "Film/Day02")
    # A queued job, a watch or another computer still has the old path.
    client.run_command(
        "put", directory / "B002", "--into", "Film/Day02" if IS_CONTROL else "Film/Day2"
    )

    outcomes = [client.try_command("undo", "Film") for _ in range(2)]
    if any(outcome.exit_status for outcome in outcomes):
        # Clearing the path is an edit too, and so the first one that `undo` reverts.
        client.try_command("mv", "Film/Day2", "Film/Other")
        outcomes += [client.try_command("undo", "Film") for _ in range(3)]
    files = list_files(client)
    assert_no_bug(
        {path.rsplit("/", 1)[1] for path in files} != {"A001.mov", "B001.mov", "B002.mov"},
        f"undo gave "
        f"{[describe_outcome(outcome) for outcome in outcomes]}; the project has {files}; "
        f"{outcomes[-1].output.get('error', {}).get('message', '')}",
    )
