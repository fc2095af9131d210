"""An `undo` that ends with a temporary error and is then repeated must revert only one edit."""

from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_random_file

DISCLOSURES = ("has the change", "may have", "has been", "was applied")


def list_cards(client):
    return sorted(
        {entry["path"].split("/")[0] for entry in client.run_command("ls", "Film")["entries"]}
    )


def count_records(network):
    return network.query_database("SELECT count(*) FROM catalog_records")[0][0]


def test_repeated_undo_reverts_one_edit(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(7, "--positions", 16)
    network.wait_for_nodes()
    client = network.create_client("client", BALANCE)
    for name in ("A001", "A002", "TEST"):
        write_random_file(directory / name / "clip.mov", 5000)
        client.run_command("put", directory / name, "--into", "Film")
    client.run_command("rm", "Film/TEST")
    client.run_command("rm", "Film/A002")
    balance, record_count = client.get_balance(), count_records(network)

    # The outage starts after the ledger's commit, or in the control run before the command.
    network.proxy.hold_replies = lambda: IS_CONTROL or count_records(network) > record_count
    first = client.try_command("undo", "Film", "--retry-for", "5s")
    network.proxy.hold_replies = lambda: False
    require_condition(first.exit_status in (0, 75), f"the first undo has {describe_outcome(first)}")
    message = first.output.get("error", {}).get("message", "")
    if first.exit_status == 75 and not any(words in message for words in DISCLOSURES):
        client.try_command("undo", "Film")

    cards = list_cards(client)
    assert_no_bug(
        cards != ["A001", "A002"],
        f"after one undo and its repeat the project has "
        f"{cards}, expected A001 and A002; the debit is "
        f"{balance - client.get_balance()}; the first attempt had "
        f"{describe_outcome(first)}: {message}",
    )
