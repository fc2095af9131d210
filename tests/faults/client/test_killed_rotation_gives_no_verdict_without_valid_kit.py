"""Regression: after a crash of `key rotate`, SAFE TO ERASE is given although no recovery kit works.

SIGKILL follows the replacement of secret.key. In the control, the rotation is not interrupted.
"""

import shutil

from harness.devnet import Client, run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file

MAX_ATTEMPT_COUNT = 30


def test_killed_rotation_gives_no_verdict_without_valid_kit(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    client = devnet.client
    secret_path, kit_path = client.home / "secret.key", client.home / "recovery-kit.txt"
    for _ in range(1 if IS_CONTROL else MAX_ATTEMPT_COUNT):
        old_secret = secret_path.read_text()
        process = client.start_command("key", "rotate")
        while process.poll() is None and secret_path.read_text() == old_secret:
            pass
        if not IS_CONTROL:
            process.kill()
        process.communicate()
        if secret_path.read_text().strip() not in kit_path.read_text():
            break

    put = client.try_command("put", write_random_file(directory / "A001/a1.mov").parent, "--verify")
    kit_copy = shutil.copy(kit_path, directory / "kit.txt")
    init = Client(directory / "new-home").try_command("init", "--recovery-key", kit_copy)
    is_safe = put.output.get("safe_to_erase")
    assert_no_bug(
        bool(is_safe) and init.exit_status != 0,
        f"safe_to_erase={is_safe}; init with the home's current kit: error {init.get_error_code()}",
    )
