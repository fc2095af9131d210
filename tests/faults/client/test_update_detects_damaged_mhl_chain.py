"""Regression: `get --update` succeeds although ascmhl/ascmhl_chain.xml of the copy is truncated.

In the control, the generation file is truncated instead.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_update_detects_damaged_mhl_chain(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    link = client.run_command("put", write_random_file(directory / "camera/a1.mov").parent)["link"]
    client.run_command("get", link, directory / "A001", "--mhl")
    client.run_command("put", directory / "A001")
    client.run_command("get", "A001", directory / "copy")
    path = next((directory / "copy/ascmhl").glob("*.mhl" if IS_CONTROL else "*.xml"))
    path.write_bytes(b"")
    outcome = client.try_command("get", "A001", directory / "copy", "--update")
    assert_no_bug(
        outcome.exit_status == 0 and path.stat().st_size == 0,
        f"{path.name} has {path.stat().st_size} bytes: exit status {outcome.exit_status}, "
        f"{outcome.output['failure_count']} failures, warnings {outcome.output['warnings']}",
    )
