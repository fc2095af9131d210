"""After `publish` changes a price, `put` fails permanently at a ledger process with the older file.

Two ledger processes share a PostgreSQL database, and each has its own copy of the ledger's
directory, as the guide says. `publish` reaches one of them. A client gets the new file from that
one, which then fails. The control publishes a parameter that is no price.
"""

import shutil
import time

from harness.database_server import DatabaseServer
from harness.fault_network import BALANCE
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.footage import write_random_file
from harness.ledger import LedgerNetwork

OBSERVATION_DURATION_S = 45


def test_put_succeeds_after_price_change_on_two_hosts(stack, directory):
    server = DatabaseServer(stack, directory / "postgresql", 5544)
    server.create_cluster()
    server.start_server()
    network = LedgerNetwork(directory, stack, 2, {})
    network.start_ledgers("--database", server.get_url())
    first_process, second_process = network.ledgers
    second_process.stop()
    second_directory = shutil.copytree(network.ledger_directory, directory / "second-ledger")
    second_process.command[second_process.command.index("--dir") + 1] = str(second_directory)
    second_process.start()
    network.add_nodes(5, "--positions", 16)
    client = network.create_client("client", BALANCE)

    name = "standby_refill_delay_s" if IS_CONTROL else "price_floor"
    network.run_command("publish", "--param", f"{name}=150")
    for name in ("first-clip", "second-clip"):
        write_random_file(directory / name, 1000)
    client.run_command("put", directory / "first-clip")
    first_process.kill()

    start_time, errors = time.monotonic(), []
    while (elapsed_s := time.monotonic() - start_time) < OBSERVATION_DURATION_S:
        outcome = client.try_command("put", directory / "second-clip", "--retry-for", "60s")
        log_message(f"{elapsed_s:.0f} s after the failover: {describe_outcome(outcome)}")
        if outcome.exit_status == 0:
            break
        errors.append(outcome.output["error"])
        time.sleep(5)
    assert_no_bug(errors, f"{len(errors)} uploads failed within {elapsed_s:.0f} s: {errors[:1]}")
