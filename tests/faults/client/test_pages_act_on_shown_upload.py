"""The page Projects removes from, or names its output after, another upload than it shows.

The tests send the requests of that page.
"""

from harness.cards import list_matching_paths, start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_clips
from harness.programs import wait_until
from harness.upload_queue import DaemonApi, run_client_daemon


def start_daemon(stack, directory):
    client = start_devnet(stack, directory).client
    stack.enter_context(run_client_daemon(client))
    return client, DaemonApi(client.run_command("ui", "--no-browser")["url"])


def find_location(api, name):
    entries = api.call_method("list-uploads")[1]["entries"]
    return next(entry["encoded_location"] for entry in entries if entry["name"] == name)


def test_removal_takes_clip_of_shown_project(stack, directory):
    """In the control, the page is opened after the project has grown."""
    client, api = start_daemon(stack, directory)
    source = write_clips(directory / "Day03", "A001.mov", "A002.mov")
    client.run_command("put", source)
    location = find_location(api, "Day03")
    client.run_command("put", write_clips(directory / "CARD_B", "B001.mov"), "--into", "Day03")
    client.run_command("put", source, "--name", "Original")
    if IS_CONTROL:
        location = find_location(api, "Day03")

    api.call_method("remove-entry", location=f"{location}/A001.mov", is_in_project="true")
    paths = list_matching_paths(client, "A001.mov")
    assert_no_bug("Original/A001.mov" not in paths, f"a removal from Day03 has left {paths}")


def test_fetch_uses_listed_name(stack, directory):
    """In the control, the upload has had its name from the start."""
    client, api = start_daemon(stack, directory)
    source = write_clips(directory / ("Card1" if IS_CONTROL else "Untitled"), "A001.mov")
    client.run_command("rename", client.run_command("put", source)["link"], "Card1")
    output_directory = directory / "output"
    output_directory.mkdir()

    status, _ = api.call_method(
        "start-download",
        location=find_location(api, "Card1"),
        is_in_project="true",
        directory=output_directory,
    )
    require_condition(status == 200, "the download has started")
    clips = wait_until(lambda: list(output_directory.glob("*/A001.mov")), 60, "it has ended")
    name = clips[0].parent.name
    assert_no_bug(name != "Card1", f"the fetch of Card1 has created '{name}'")
