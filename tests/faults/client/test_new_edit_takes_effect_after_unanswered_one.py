"""An edit that reports success must take effect, even after an equal command lost its answer.

In the control, the ledger answers the first command.
"""

import pytest

from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file
from harness.s3_requests import BUCKET, create_sdk_client, start_endpoint


@pytest.fixture
def network(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(5, "--positions", 16)
    network.wait_for_nodes()
    return network


def list_paths(client):
    entries = client.run_command("ls", BUCKET)["entries"]
    return sorted(entry["path"] for entry in entries if entry["path"].endswith(".mov"))


def add_card(client, directory, card_name, clip_name):
    card = directory / clip_name / card_name
    write_random_file(card / clip_name, 5000)
    client.run_command("put", card, "--into", BUCKET)


def run_without_answer(network, client, *arguments):
    def count_records():
        return network.query_database("SELECT count(*) FROM catalog_records")[0][0]

    record_count = count_records()
    network.proxy.hold_replies = lambda: not IS_CONTROL and count_records() > record_count
    outcome = client.try_command(*arguments, "--retry-for", "5s")
    network.proxy.hold_replies = lambda: False
    require_condition(outcome.exit_status == (0 if IS_CONTROL else 75), describe_outcome(outcome))


@pytest.mark.parametrize("command", ["rm", "mv"])
def test_edit_of_later_card_takes_effect(network, directory, command):
    client = network.create_client("client", BALANCE)
    add_card(client, directory, "KEEP", "keep.mov")
    add_card(client, directory, "CARD", "first.mov")
    arguments = [command, f"{BUCKET}/CARD"] + ([f"{BUCKET}/Day1"] if command == "mv" else [])
    run_without_answer(network, client, *arguments)
    require_condition("CARD/first.mov" not in list_paths(client), "the first edit took effect")

    add_card(client, directory, "CARD", "second.mov")
    outcome = client.try_command(*arguments)
    paths = list_paths(client)
    assert_no_bug(
        outcome.exit_status == 0 and "CARD/second.mov" in paths,
        f"{command} has {describe_outcome(outcome)}, and the project has {paths}",
    )


def test_undo_restores_later_s3_deletion(stack, network, directory):
    client = network.create_client("client", BALANCE)
    add_card(client, directory, "KEEP", "keep.mov")
    add_card(client, directory, "CARD", "first.mov")
    client.run_command("rm", f"{BUCKET}/CARD")
    run_without_answer(network, client, "undo", BUCKET)
    require_condition("CARD/first.mov" in list_paths(client), "the first undo took effect")

    s3 = create_sdk_client(start_endpoint(stack, client))
    s3.delete_object(Bucket=BUCKET, Key="KEEP/keep.mov")
    outcome = client.try_command("undo", BUCKET)
    paths = list_paths(client)
    assert_no_bug(
        outcome.exit_status == 0 and "KEEP/keep.mov" not in paths,
        f"undo has {describe_outcome(outcome)}, and the project has {paths}",
    )
