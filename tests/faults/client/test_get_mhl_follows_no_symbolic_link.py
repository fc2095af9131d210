"""Regression: `get --mhl` follows the upload's symbolic link `ascmhl`, and overwrites a file
outside.

In the control, the symbolic link has another name.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def read_directory(path):
    return {child.name: child.read_bytes() for child in path.iterdir()}


def test_get_mhl_follows_no_symbolic_link(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    write_random_file(directory / "source/A001/a1.mov")
    client.run_command("put", directory / "source/A001")
    client.run_command("get", "A001", directory / "edit/A001", "--mhl")
    history_directory = directory / "edit/A001/ascmhl"
    expected = read_directory(history_directory)

    sender = devnet.create_client(directory / "sender")
    selects = write_random_file(directory / "source/selects/s1.mov").parent
    (selects / ("history" if IS_CONTROL else "ascmhl")).symlink_to("../A001/ascmhl")
    link = sender.run_command("put", selects)["link"]
    outcome = client.try_command("get", link, directory / "edit/selects", "--mhl")
    actual = read_directory(history_directory)
    overwritten = [name for name in expected if actual.get(name) != expected[name]]
    assert_no_bug(
        actual != expected,
        f"get to edit/selects: exit status {outcome.exit_status}; in edit/A001/ascmhl it overwrote "
        f"{overwritten} and created {sorted(actual.keys() - expected.keys())}",
    )
