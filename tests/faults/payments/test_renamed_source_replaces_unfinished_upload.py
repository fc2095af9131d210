"""M7: an upload that continues an interrupted one has its cost, and replaces it in `ls`.

The directory is renamed and gets a .DS_Store between the runs. In the control, it is only renamed.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_renamed_source_replaces_unfinished_upload(stack, directory):
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    source = write_random_file(directory / "Untitled/clip.mov", 20 * MIB).parent
    process = network.start_command(client, "put", source, "--bwlimit", "1M")
    wait_until(lambda: len(network.list_chunks(0)) >= 3, 60, "node 0 has 3 chunks")
    process.terminate()
    network.wait_for_outcome(process)
    source = source.rename(directory / "A001")
    if not IS_CONTROL:
        write_random_file(source / ".DS_Store")
    client.run_command("put", source)
    debit = BALANCE - client.get_balance()
    entries = [(entry["state"], entry["cost"]) for entry in client.run_command("ls")["entries"]]
    assert_no_bug(len(entries) != 1, f"the debit is {debit}, and ls lists {entries}")
