"""C33: `key rotate` says that the old secret is disabled only if it is.

A later command stored an earlier rotation on the nodes. In the control, it was stored at once.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_random_file


def test_stale_marker_reports_no_false_rotation(stack, directory):
    network = start_network(stack, directory, 5)
    desktop = network.create_client("desktop", BALANCE)
    stopped_indexes = [] if IS_CONTROL else [2, 3, 4]
    network.stop_nodes(stopped_indexes)
    desktop.try_command("key", "rotate", "--retry-for", "3s")
    network.start_nodes(stopped_indexes)
    desktop.run_command("put", write_random_file(directory / "first"), "--verify")
    laptop, _ = network.recover_client("laptop", desktop.kit_copy_path)
    laptop.run_command("put", write_random_file(directory / "second"))

    # The laptop is stolen.
    network.stop_nodes([2, 3, 4])
    kit = directory / "new-kit"
    rotation = desktop.try_command("key", "rotate", "--kit-copy", kit, "--retry-for", "3s")
    network.start_nodes([2, 3, 4])
    message = rotation.output.get("error", {}).get("message", "")
    upload = laptop.try_command("put", write_random_file(directory / "third"))
    assert_no_bug(
        "the old one is disabled" in message and upload.exit_status == 0,
        f"put with the stolen secret: {describe_outcome(upload)}; "
        f"the new kit exists: {kit.exists()}; key rotate: {message}",
    )
    assert kit.exists()
    assert ("STILL WORKS" in message) == (upload.exit_status == 0)
