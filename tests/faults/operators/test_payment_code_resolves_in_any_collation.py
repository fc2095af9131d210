"""A payment code finds its account, whatever the collation of the PostgreSQL database.

Danish and Norwegian collations sort "aa" after "z". In the control, the collation is English.
"""

import itertools

from harness.devnet import Client
from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.postgresql import query_database, run_postgresql

PREFIX_SIZE = 15  # The hexadecimal digits of an account that its payment code encodes.
AMOUNT = 1000


def create_affected_account(network):
    """Returns the output of `init` for an account with "aa" after its prefix: 1 in about 270."""
    for index in itertools.count():
        client = Client(network.directory / f"homes/{index}")
        output = client.run_command("init", "--network", network.network_file)
        account = output["account"]
        if account[PREFIX_SIZE:].startswith("aa") and account[PREFIX_SIZE - 1] != "a":
            return output


def test_payment_code_resolves_in_any_collation(stack, directory):
    server_url = stack.enter_context(run_postgresql())
    locale = "en-US" if IS_CONTROL else "da-DK"
    query_database(
        server_url,
        f"CREATE DATABASE ledger LOCALE_PROVIDER icu ICU_LOCALE '{locale}' TEMPLATE template0",
    )
    network = FaultNetwork(directory, stack)
    try:
        network.start_ledgers("--database", server_url.replace("/postgres?", "/ledger?"))
    except RuntimeError:
        log_text = (directory / "ledger0.log").read_text(errors="replace").lower()
        require_condition("collat" in log_text or "locale" in log_text, log_text)
        log_message("the ledger refuses the database's collation")
        return
    member = create_affected_account(network)
    network.run_command("deposit", member["account"], AMOUNT, "--reference", "by-account")
    outcome = network.try_command(
        "deposit", member["payment_code"], AMOUNT, "--reference", "by-code"
    )
    assert_no_bug(
        outcome.exit_status != 0,
        f"a deposit to the payment code of a funded account gives {outcome.output}",
    )
