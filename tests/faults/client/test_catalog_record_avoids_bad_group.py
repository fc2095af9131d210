"""Regression: a catalog record has one address, so one bad group fails every repetition of its
command.

Three of seven nodes are silent, which leaves about 2 of 7 groups without a majority. In the
control, two are silent, so every group has one.
"""

import pytest

from harness.devnet import Client
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file

pytestmark = pytest.mark.slow

RETRY_OPTIONS = ("--retry-for", "20s")
ATTEMPT_COUNT = 5 if IS_CONTROL else 40


@pytest.fixture
def network(stack, directory):
    network = start_network(stack, directory, 0)
    silent_count = 2 if IS_CONTROL else 3
    network.add_custom_nodes([()] * (7 - silent_count) + [("--behavior", "silence")] * silent_count)
    return network


def test_put_succeeds_with_bad_catalog_group(network, directory):
    client = network.create_client("client", BALANCE)
    for index in range(ATTEMPT_COUNT):
        clip = write_random_file(directory / f"clip{index}")
        outcome = client.try_command("put", clip, *RETRY_OPTIONS)
        # The link shows that all chunks but the catalog record are saved.
        if outcome.exit_status != 0 and "link" in outcome.output:
            break
    repeated = client.try_command("put", clip, *RETRY_OPTIONS)
    assert_no_bug(repeated.exit_status != 0, f"repeated put: {repeated.output.get('error')}")


def test_rotation_succeeds_with_bad_catalog_group(network, directory):
    client = network.create_client("client", BALANCE)
    for _ in range(ATTEMPT_COUNT):
        if client.try_command("key", "rotate", *RETRY_OPTIONS).exit_status != 0:
            break
    outcomes = {"repeated rotation": client.try_command("key", "rotate", *RETRY_OPTIONS)}
    kit = network.copy_recovery_kit(client)
    recovered = Client(directory / "recovered")
    outcomes["init"] = recovered.try_command("init", "--recovery-key", kit, *RETRY_OPTIONS)
    outcomes["ls"] = client.try_command("ls")
    outcomes["recovered ls"] = recovered.try_command("ls")
    assert_no_bug(
        outcomes["ls"].exit_status != 0 or outcomes["recovered ls"].exit_status != 0,
        "; ".join(f"{name}: {describe_outcome(outcome)}" for name, outcome in outcomes.items()),
    )
