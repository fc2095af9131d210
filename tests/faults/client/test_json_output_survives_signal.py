"""Regression: SIGTERM while stdout is a full pipe removes bytes from the middle of the JSON object.

In the control, no signal is sent.
"""

import json
import select
import time

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, BrokenPromiseError, assert_no_bug, require_condition
from harness.footage import write_random_file


def test_json_output_survives_signal(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    for index in range(3000):
        write_random_file(directory / f"A001/frame{index:06}.dng", 10)
    devnet.client.run_command("put", directory / "A001")
    process = devnet.client.start_command("ls", "A001")
    select.select([process.stdout], [], [], 60)
    time.sleep(2)
    require_condition(process.poll() is None, "ls is blocked on the pipe")
    if not IS_CONTROL:
        process.terminate()
    time.sleep(1)
    output = process.communicate(timeout=60)[0]
    try:
        document = json.loads(output)
    except ValueError as error:
        raise BrokenPromiseError(
            f"exit status {process.returncode}; stdout is not JSON: {error}"
        ) from None
    paths = [entry.get("path") for entry in document["entries"]]
    has_gap = paths != [f"frame{index:06}.dng" for index in range(len(paths))]
    assert_no_bug(
        has_gap, f"exit status {process.returncode}; {len(paths)} entries, with a gap: {has_gap}"
    )
