"""A backup whose `restore --move` was refused still has its protection against damage.

The backup is on another file system. One letter of a deposit's reference decays afterwards. In the
control, `restore --move` is not tried.
"""

import shutil

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.faulty_disk import mount_tmpfs


def test_refused_move_keeps_checksum(stack, directory):
    network = start_network(stack, directory, 0)
    account = network.create_client("client").get_account()
    deposit = ("deposit", account, BALANCE, "--reference", "bank-1042")
    network.run_command(*deposit)
    backup = mount_tmpfs(directory / "disk", "size=16m") / "backup"
    network.run_command("backup", backup)
    network.stop_ledgers()
    shutil.rmtree(network.ledger_directory)
    if not IS_CONTROL:
        move = network.try_command("restore", "--move", backup)
        require_condition("file system" in str(move.output), f"a refusal: {move.output}")

    database = backup / "ledger.sqlite"
    content = bytearray(database.read_bytes())
    # The row of journal_references starts with its kind and the reference's key.
    content[content.index(b"depositbank") + len("deposit")] ^= 1
    database.write_bytes(content)
    if network.try_command("restore", backup).get_error_code() == "corrupt_data":
        return
    network.start_ledgers()
    is_new = network.run_command(*deposit)["is_new"]
    assert_no_bug(True, f"the damaged backup is restored; the repeated deposit has is_new={is_new}")
