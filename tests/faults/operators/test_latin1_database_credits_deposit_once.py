"""A restore credits no deposit twice if the PostgreSQL database has the encoding LATIN1.

In the control, the database has the encoding UTF8.
"""

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.postgresql import query_database, run_postgresql

REFERENCE = "Überweisung Müller 2027-01"
AMOUNT = 500_000_000


def create_database(server_url, name):
    encoding = "UTF8" if IS_CONTROL else "LATIN1"
    query_database(server_url, f"CREATE DATABASE {name} ENCODING {encoding} TEMPLATE template0")
    return server_url.replace("/postgres?", f"/{name}?")


def test_latin1_database_credits_deposit_once(stack, directory):
    server_url = stack.enter_context(run_postgresql())
    network = FaultNetwork(directory, stack)
    try:
        network.start_ledgers("--database", create_database(server_url, "original"))
    except RuntimeError:
        log_text = (directory / "ledger0.log").read_text(errors="replace")
        require_condition("encoding" in log_text.lower(), f"the ledger starts: {log_text}")
        log_message("the ledger refuses the database's encoding")
        return
    client = network.create_client("client")
    account = client.get_account()
    backup = network.create_backup()
    deposit_command = ("deposit", account, AMOUNT, "--reference", REFERENCE)
    network.run_command(*deposit_command)
    network.run_command(*deposit_command)
    require_condition(client.get_balance() == AMOUNT, "a repeated deposit is credited once")

    network.stop_ledgers()
    restored_url = create_database(server_url, "restored")
    network.run_command("restore", backup, "--database", restored_url)
    network.start_ledgers("--database", restored_url)
    require_condition(client.get_balance() == AMOUNT, "the log has restored the deposit")
    network.try_command(*deposit_command)
    balance = client.get_balance()
    references = [
        entry["reference"] for entry in client.run_command("wallet", "history")["entries"]
    ]
    assert_no_bug(
        balance != AMOUNT or references != [REFERENCE],
        f"one deposit of {AMOUNT} gives the balance {balance} and the references {references}",
    )
