"""A `get` that is killed while it removes its staging directory is completed by the same command.

In the control, it is not killed.
"""

import subprocess

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file


def test_get_killed_while_removing_staging_resumes(stack, directory):
    client = start_devnet(stack, directory).client
    clip = write_random_file(directory / "A001/clip.mov", MIB)
    client.run_command("put", clip.parent)
    output = directory / "output"
    tracer = ["strace", "-f", "-o", "/dev/null", "-P", str(output / ".larkspur-partial-tree")]
    tracer += ["--trace=unlink,rmdir", "--inject=unlink,rmdir:signal=KILL"]
    command = client.build_command("get", "A001", output)
    first_status = subprocess.run(command if IS_CONTROL else [*tracer, *command]).returncode
    require_condition(
        (output / clip.name).read_bytes() == clip.read_bytes(), "the clip is restored"
    )

    outcome = client.try_command("get", "A001", output)
    assert_no_bug(
        outcome.exit_status != 0,
        f"after {first_status=}, the repeat gives {describe_outcome(outcome)}; the output has "
        f"{sorted(path.name for path in output.iterdir())}",
    )
