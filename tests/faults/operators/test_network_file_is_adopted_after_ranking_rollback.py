"""Each published network file is a valid successor of all earlier ones, not only of the last."""

import pytest

from harness.administration import EARLIER_RANKING, restore_on_empty_disk
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file
from harness.programs import wait_until


def publish_parameters(network, *assignments):
    outcome = network.try_command("publish", "--param", *assignments)
    wait_until(
        lambda: network.run_command("status")["outdated_node_count"] == 0,
        60,
        "the nodes have the network file",
    )
    return outcome


@pytest.mark.parametrize("subject", ["client", "restored_ledger"])
@pytest.mark.known_bug
def test_network_file_is_adopted_after_ranking_rollback(stack, directory, subject):
    network = start_network(stack, directory, **EARLIER_RANKING)
    publish_parameters(network, "max_position_count=256").require_success()
    client = network.create_client("client", BALANCE)
    client.run_command("put", write_random_file(directory / "first", 1000))
    backup = network.create_backup()

    # The administrator admits the clients of 0.3.0 again. A refusal of either step is correct.
    publish_parameters(network, "max_position_count=64")
    if not IS_CONTROL:
        publish_parameters(network, "protocol_3_unix_time_s=0")
    publish_parameters(network, "price_floor=1100", "price_ceiling=2000").require_success()

    if subject == "restored_ledger":
        restore_on_empty_disk(network, backup)
        repair = network.try_command("publish", "--param", "price_ceiling=3000")
        client = network.create_client("newcomer", BALANCE)
    else:
        repair = client.try_command("init", "--network", network.network_file)
    clip = write_random_file(directory / "second", 1000)
    upload = client.try_command("put", clip, "--retry-for", "15s", "--max-price", 5000)
    assert_no_bug(
        repair.exit_status != 0 or upload.exit_status != 0,
        f"{subject}: put ends with {describe_outcome(upload)}; publish or init ends with "
        f"{describe_outcome(repair)}: {repair.stderr}",
    )
