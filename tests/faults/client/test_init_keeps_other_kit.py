"""Regression: `init` overwrites a recovery kit in the home that has another secret than secret.key.

In the control, the home has no secret.key when the kit is moved there.
"""

from harness.devnet import Client, run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug


def test_init_keeps_other_kit(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    recovery_key = devnet.client.run_command("key", "export")["recovery_key"]
    client = Client(directory / "new-home")
    client.home.mkdir()
    if not IS_CONTROL:
        client.run_command("init", "--network", devnet.network_file)
    (devnet.client.home / "recovery-kit.txt").replace(client.home / "recovery-kit.txt")
    outcome = client.try_command("init", "--network", devnet.network_file)
    names = [
        path.name for path in client.home.iterdir() if recovery_key.encode() in path.read_bytes()
    ]
    assert_no_bug(
        not names, f"init exits with {outcome.exit_status}; files with the kit's secret: {names}"
    )
