"""`undo` restores a removed entry, under a numbered name if a later entry is in the way.

In the control, nothing is added after the removal.
"""

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import write_clips
from harness.s3_endpoint import run_s3_endpoint


def test_undo_restores_object_whose_parent_became_file(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    s3 = stack.enter_context(run_s3_endpoint(client)).create_sdk_client()
    s3.create_bucket(Bucket="film")
    for key in ("interview.mov", "notes/day1.txt"):
        s3.put_object(Bucket="film", Key=key, Body=b"content")
        s3.delete_object(Bucket="film", Key=key)
    if not IS_CONTROL:
        s3.put_object(Bucket="film", Key="notes", Body=b"content")

    outcomes = [describe_outcome(client.try_command("undo", "film")) for _ in range(2)]
    paths = [entry["path"] for entry in client.run_command("ls", "film")["entries"]]
    assert_no_bug("interview.mov" not in paths, f"two undos: {outcomes}; the bucket has {paths}")


def test_undo_restores_symbolic_link_beside_later_one(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    source = write_clips(directory / "Edit", "first.mov", "second.mov")
    (source / "approved").symlink_to("first.mov")
    client.run_command("put", source, "--update")
    client.run_command("rm", "Edit/approved")
    if not IS_CONTROL:
        (source / "approved").unlink()
        (source / "approved").symlink_to("second.mov")
        client.run_command("put", source, "--update")

    client.run_command("undo", "Edit")
    entries = client.run_command("ls", "Edit")["entries"]
    targets = [entry["link_target"] for entry in entries if entry.get("link_target")]
    assert_no_bug("first.mov" not in targets, f"undo succeeded; the link targets are {targets}")
