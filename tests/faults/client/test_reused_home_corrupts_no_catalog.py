"""C31, C32: a recovery in a home whose previous user removed their secret must harm no catalog.

In the control, that user also removes state.sqlite.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_reused_home_corrupts_no_catalog(stack, directory):
    network = start_network(stack, directory, 5)
    shared, laptop = (network.create_client(name, BALANCE) for name in ("shared", "laptop"))
    for index, client in enumerate((shared, laptop)):
        client.run_command("put", write_random_file(directory / f"clip{index}"), "--verify")
    for pattern in ["secret.key", "recovery-kit.txt", *(["state.sqlite*"] if IS_CONTROL else [])]:
        for path in shared.home.glob(pattern):
            path.unlink()
    kit = network.copy_recovery_kit(laptop)
    recovery = shared.try_command("init", "--recovery-key", kit)
    recovered, _ = network.recover_client("new", kit)
    outcomes = {
        "ls": laptop.try_command("ls"),
        "verify --all": laptop.try_command("verify", "--all", "--report", directory / "report"),
        "repair --all": laptop.try_command("repair", "--all"),
        "ls in a new home": recovered.try_command("ls"),
    }
    assert_no_bug(
        any(outcome.exit_status for outcome in outcomes.values()),
        f"init: {describe_outcome(recovery)}; "
        + "; ".join(f"{name}: {describe_outcome(outcome)}" for name, outcome in outcomes.items()),
    )
