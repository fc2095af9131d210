"""Regression: --exclude omits, and --include misses, files that rsync would transfer.

The expected sets are those of rsync. In the control, the patterns have no `**`.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file


def test_patterns_match_rsync(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    client = devnet.client
    card = directory / "A001"
    for path in ("CLIPS/master.mov", "CLIPS/proxy/small.mov", "report.txt"):
        write_random_file(card / path)

    # In rsync, both slashes around ** are literal, so master.mov does not match.
    excluded = "CLIPS/*/*.mov" if IS_CONTROL else "CLIPS/**/*.mov"
    put = client.try_command("put", card, "--exclude", excluded, "--verify")
    has_lost_master = put.exit_status == 0 and "CLIPS/master.mov" not in [
        entry["path"] for entry in client.run_command("ls", put.output["link"])["entries"]
    ]

    # In rsync, ** matches slashes also inside a component.
    included = "*.mov" if IS_CONTROL else "/CLIPS/**.mov"
    link = client.run_command("put", card)["link"]
    get = client.try_command("get", link, directory / "copy", "--include", included)
    is_incomplete = get.exit_status == 0 and get.output["file_count"] != 2
    assert_no_bug(
        has_lost_master or is_incomplete,
        f"--exclude {excluded!r}: safe_to_erase={put.output.get('safe_to_erase')}, master.mov "
        f"omitted: "
        f"{has_lost_master}; --include {included!r}: exit status {get.exit_status}, "
        f"{get.output.get('file_count')} of 2 clips",
    )
