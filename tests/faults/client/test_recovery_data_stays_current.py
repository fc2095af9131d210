"""C31, C32, C33: the kit and the key records have what a recovery needs, and no more."""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import assert_no_bug
from harness.footage import write_random_file
from harness.formats import corrupt_all_copies, execute_sql


def test_repair_stores_key_records(stack, directory, restore_ledger):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    client.run_command("key", "rotate")
    client.run_command("put", write_random_file(directory / "clip"))
    backup = network.create_backup()
    query = (client.home / "state.sqlite", "SELECT address FROM catalog_records")
    earlier_rows = execute_sql(*query)
    client.run_command("key", "rotate")
    client.run_command("ls")
    (address,) = [row[0] for row in execute_sql(*query) if row not in earlier_rows]
    corrupt_all_copies(network.directory, [address])
    client.run_command("repair", "--all")
    restore_ledger(network, backup)
    network.run_command("reconcile", "--no-payouts")
    _, outcome = network.recover_client("new", client.home / "secret.key")
    assert_no_bug(outcome.output.get("upload_count") != 1, f"init: {outcome.output}")


def test_kit_follows_network_file(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    earlier_text = (client.home / "network.json").read_text()
    network.run_command("publish", "--param", "epoch_s=7200")
    client.run_command("put", write_random_file(directory / "clip"))
    text = (client.home / "network.json").read_text()
    assert text != earlier_text
    has_update = text in (client.home / "recovery-kit.txt").read_text()
    assert_no_bug(not has_update, f"the kit has the new network file: {has_update}")


def test_unused_secret_gets_no_key_record(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    network.stop_ledgers()
    client.try_command("key", "rotate", "--retry-for", 0)
    first_keys = client.run_command("key", "export")["recovery_key"].split()
    network.start_ledgers()
    client.run_command("key", "rotate")
    network.stop_ledgers()
    client.try_command("key", "rotate", "--retry-for", 0)
    later_keys = client.run_command("key", "export")["recovery_key"].split()
    network.start_ledgers()
    (kit := directory / "three-secrets").write_text(" ".join(first_keys + later_keys[1:]))
    network.recover_client("new", kit)[1].require_success()
    ((record_count,),) = network.query_database("SELECT count(*) FROM catalog_records")
    assert_no_bug(record_count != 1, f"{record_count} key records after one rotation")
