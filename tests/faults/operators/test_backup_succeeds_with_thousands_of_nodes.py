"""`backup` works when the ledger knows 4,000 nodes, under a seventh of the planned network.

So many processes do not fit into a test. Their valid records are added to peers.cache, as those of
nodes that are off, and the ledger then writes that file itself.
"""

from harness.absent_nodes import append_cached_records
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.programs import wait_until

ABSENT_NODE_COUNT = 2000 if IS_CONTROL else 4000


def test_backup_succeeds_with_thousands_of_nodes(stack, directory):
    network = start_network(stack, directory)
    cache_file = network.ledger_directory / "peers.cache"
    wait_until(lambda: network.run_command("status") and cache_file.exists(), 60, "a census ends")
    earlier_backup = network.create_backup()

    network.stop_ledgers()
    append_cached_records(network, ABSENT_NODE_COUNT)
    edited_inode = cache_file.stat().st_ino
    network.start_ledgers()

    def is_cache_rewritten():
        network.try_command("status")
        return cache_file.stat().st_ino != edited_inode

    wait_until(is_cache_rewritten, 170, "the ledger writes peers.cache")
    outcome = network.try_command("backup", directory / "later")
    update = network.try_command("backup", "--update", earlier_backup)
    assert_no_bug(
        outcome.exit_status != 0 or update.exit_status != 0,
        f"peers.cache has {cache_file.stat().st_size} bytes; backup ends with "
        f"{describe_outcome(outcome)}, and backup --update with {describe_outcome(update)}; the "
        f"new backup exists: {(directory / 'later').exists()}; {outcome.stderr}",
    )
