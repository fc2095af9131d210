"""After a kill during the copy, the same command succeeds although the card has gained a clip.

The drive has room for the card once, but not twice. In the control, the card is unchanged.
"""

import subprocess

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.faulty_disk import mount_small_disk
from harness.footage import MIB, write_random_file


def test_killed_copy_of_grown_card_frees_its_staging(stack, directory):
    client = start_devnet(stack, directory).client
    card, drive = directory / "A001", directory / "drive"
    write_random_file(card / "first.mov", 50 * MIB)
    mount_small_disk(drive)
    arguments = ("put", card, "--copy-to", drive)
    tracer = ["strace", "-f", "-o", "/dev/null", "--trace=syncfs", "--inject=syncfs:signal=KILL"]
    first_status = subprocess.run([*tracer, *client.build_command(*arguments)]).returncode
    require_condition(
        first_status == -9 and not (drive / card.name).exists(), "the copy was killed"
    )

    if not IS_CONTROL:
        write_random_file(card / "second.mov", MIB)
    outcome = client.try_command(*arguments)
    hidden_names = [path.name for path in drive.glob(".larkspur-partial-*")]
    message = outcome.output.get("error", {}).get("message", "")
    assert_no_bug(
        any(name not in message + outcome.stderr for name in hidden_names),
        f"the repeat gives {describe_outcome(outcome)} ({message}); the drive has {hidden_names}",
    )
