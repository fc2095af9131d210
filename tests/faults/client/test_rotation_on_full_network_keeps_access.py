"""Regression: while the nodes serve reads but store nothing, `key rotate` leaves no secret that
lists links.

In the control, the nodes have free space.
"""

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file

RETRY_OPTIONS = ("--retry-for", "10s")


def test_rotation_on_full_network_keeps_access(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "clip"), "--verify")
    for node in network.nodes:
        node.stop()
        node.command += [] if IS_CONTROL else ["--min-free-space", "1000T"]
        node.start()
        network.wait_for_nodes()
    client.run_command("get", "clip", directory / "copy")

    outcomes = {"rotate": client.try_command("key", "rotate", *RETRY_OPTIONS)}
    kit, recovered = network.copy_recovery_kit(client), Client(directory / "recovered")
    outcomes["init"] = recovered.try_command("init", "--recovery-key", kit, *RETRY_OPTIONS)
    outcomes["ls"] = client.try_command("ls")
    outcomes["recovered ls"] = recovered.try_command("ls")
    assert_no_bug(
        not all(outcomes[name].output.get("entries") for name in ("ls", "recovered ls")),
        "; ".join(f"{name}: {describe_outcome(outcome)}" for name, outcome in outcomes.items()),
    )
