"""Regression: a verdict on an earlier link makes `ls` show the whole, grown project as safe to
erase.

In the control, the first directory is not verified again after the addition.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import write_random_file


def test_earlier_link_verdict_excludes_later_additions(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    first_put = ("put", write_random_file(directory / "Film/a.mov").parent, "--verify")
    client.run_command(*first_put)
    clip = write_random_file(directory / "B001/b.mov")
    client.run_command("put", clip.parent, "--into", "Film")
    write_random_file(clip)
    denied = client.try_command("verify", "Film/B001", "--source", clip.parent)
    require_condition(denied.get_error_code() == "source_changed", "B001 differs from its upload")
    if not IS_CONTROL:
        client.run_command(*first_put)
    (entry,) = client.run_command("ls")["entries"]
    verdict = entry["verdict"] or {}
    covers_project = verdict.get("result") == "verified" and verdict["path"] == ""
    assert_no_bug(covers_project, f"B001 differs from Film/B001, and `ls` shows {verdict} for Film")
