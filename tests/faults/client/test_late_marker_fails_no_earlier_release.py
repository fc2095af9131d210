"""Release 0.4.0 verifies on full nodes after its own `rm` and a later client's `verify --all`.

In the control, the later client does not verify.
"""

import os
import time
from pathlib import Path

import pytest

from harness.administration import EARLIER_RANKING
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_clips
from harness.programs import run_json_command


@pytest.mark.slow
@pytest.mark.known_bug
def test_late_marker_fails_no_earlier_release(stack, directory):
    network = start_network(stack, directory, 5, **EARLIER_RANKING)
    client = network.create_client("client", BALANCE)

    def run_release(*arguments):
        program = Path(os.environ["RELEASE_0_4_BIN"]) / "larkspur"
        return run_json_command([*map(str, (program, "--home", directory / "old", *arguments))])

    run_release("init", "--recovery-key", network.copy_recovery_kit(client)).require_success()
    for name in ("A001", "A002"):
        client.run_command("put", write_clips(directory / name, "clip.mov"), "--into", "Film")
    run_release("rm", "Film/A001").require_success()
    network.set_min_free_space("1000T")
    if not IS_CONTROL:
        client.run_command("verify", "--all")
    start_time = time.monotonic()
    outcome = run_release("verify", "--all")
    assert_no_bug(
        outcome.exit_status != 0,
        f"verify --all has {describe_outcome(outcome)} after {time.monotonic() - start_time:.0f} s:"
        f" {outcome.output.get('error')}",
    )
