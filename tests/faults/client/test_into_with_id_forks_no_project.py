"""Regression: repeating `put --into NAME@ID` creates a new project that is named NAME@ID.

In the control, the project's name is unique, so it needs no ID.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file


def test_into_with_id_forks_no_project(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    link = client.run_command("put", write_random_file(directory / "one/Film/a.mov").parent)["link"]
    if not IS_CONTROL:
        client.run_command("put", write_random_file(directory / "two/Film/b.mov").parent)
    entries = client.run_command("ls")["entries"]
    upload_id = next(entry["id"] for entry in entries if entry["link"] == link)
    project = "Film" if IS_CONTROL else f"Film@{upload_id}"

    write_random_file(directory / "A001/clip.mov")
    arguments = ("put", directory / "A001", directory / "B001", "--into", f"{project}/Day02")
    require_condition(client.try_command(*arguments).exit_status != 0, "B001 is not yet mounted")
    write_random_file(directory / "B001/clip.mov")
    repeated = client.try_command(*arguments)
    names = [entry["name"] for entry in client.run_command("ls")["entries"]]
    assert_no_bug(
        len(names) > len(entries),
        f"the repeated put --into {project} exits with {repeated.exit_status}; names: "
        f"{sorted(names)}",
    )
