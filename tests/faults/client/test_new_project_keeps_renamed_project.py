"""Regression: `put --into Film` removes another listed project, which was once named Film.

In the control, the new project starts with another card.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_new_project_keeps_renamed_project(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    first, second = (
        write_random_file(directory / name / "clip.mov").parent for name in ("A001", "B001")
    )
    client.run_command("put", first, "--into", "Film/Day01")
    client.run_command("rename", "Film", "Teaser")
    cards = (second, first) if IS_CONTROL else (first, second)
    put = client.try_command("put", *cards, "--into", "Film/Day01")
    names = [
        entry["name"]
        for options in ([], ["--replaced"], ["--forgotten"])
        for entry in client.run_command("ls", *options)["entries"]
    ]
    get = client.try_command("get", "Teaser", directory / "copy")
    assert_no_bug(
        get.exit_status != 0,
        f"put exits with {put.exit_status}; get Teaser: error {get.get_error_code()}; "
        f"ls, --replaced and --forgotten list {names}",
    )
