"""O2: a `restore` that fails on a full disk must succeed once there is room.

Each attempt has one more free page. In the control, the disk is not filled.
"""

import shutil

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.faulty_disk import mount_tmpfs

PAGE_SIZE = 4096


def test_restore_succeeds_after_full_disk(stack, directory):
    network = start_network(stack, directory, 0)
    backup = network.create_backup()
    network.stop_ledgers()
    disk = mount_tmpfs(directory / "disk", "size=2m")
    network.ledger_directory, filler = disk / "ledger", disk / "filler"
    total_size = shutil.disk_usage(disk).free
    for free_size in range((backup / "ledger.sqlite").stat().st_size, total_size, PAGE_SIZE):
        filler.write_bytes(bytes(0 if IS_CONTROL else total_size - free_size))
        outcome = network.try_command("restore", backup)
        filler.unlink()
        if outcome.exit_status == 0:
            break
        repetition = network.try_command("restore", backup)
        assert_no_bug(
            repetition.exit_status != 0,
            f"{free_size} free bytes: {describe_outcome(outcome)}, {describe_outcome(repetition)}",
        )
        shutil.rmtree(network.ledger_directory)
    network.run_command("check", "--offline")
