"""Regression: between `restore` and `reconcile`, clients report the backup's catalog as complete.

`get PROJECT` omits the newest card. With a secret that was rotated since the backup, `verify --all`
checks nothing. Both exit with 0 and no warning. In the control `reconcile` runs first.
"""

from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network
from harness.programs import Outcome


def recover_home(client: Client) -> tuple[Client, Outcome]:
    recovered = Client(client.home.with_suffix(".recovered"))
    kit = client.home / "recovery-kit.txt"
    return recovered, recovered.try_command("init", "--recovery-key", kit)


def is_silent_success(outcome: Outcome) -> bool:
    return outcome.exit_status == 0 and "warning" not in outcome.stderr


def test_pending_restore_serves_no_stale_catalog(directory, restore_ledger):
    cards = [write_random_file(directory / name / f"{name}.mov", 1000).parent for name in "AB"]
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(7)
        editor, rotator = (network.create_client(name, 10**9) for name in ("editor", "rotator"))
        editor.run_command("put", cards[0], "--into", "Film")
        rotator.run_command("put", cards[0])
        network.run_command("backup", directory / "backup")
        editor.run_command("put", cards[1], "--into", "Film")
        rotator.run_command("key", "rotate")

        restore_ledger(network, directory / "backup")
        if IS_CONTROL:
            network.run_command("reconcile", "--no-payouts")
        failures = []
        output = directory / "output"
        fetch = recover_home(editor)[0].try_command("get", "Film", output, "--retry-for", "10s")
        if is_silent_success(fetch) and not (output / "B").exists():
            failures.append("`get Film` exits with 0 without card B")
        client, init = recover_home(rotator)
        if is_silent_success(init) and init.output["balance"] == 0:
            failures.append("the rotated kit shows balance 0 and no uploads")
        verification = client.try_command("verify", "--all", "--retry-for", "10s")
        if is_silent_success(verification) and not verification.output["uploads"]:
            failures.append("`verify --all` exits with 0 after 0 of 1 uploads")
        assert_no_bug(failures, "; ".join(failures) or "all answers are complete or refused")
