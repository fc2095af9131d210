"""Regression: `share '<LINK>/PATH'` drops PATH and prints the link of the whole upload.

In the control, the link is in parentheses instead of angle brackets.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import write_random_file


def test_bracketed_link_keeps_its_path(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    write_random_file(directory / "Film/Private/interview.mov")
    write_random_file(directory / "Film/Press/trailer.mov")
    link = client.run_command("put", directory / "Film")["link"]
    pasted_link = f"({link})" if IS_CONTROL else f"<{link}>"
    shared = client.try_command("share", f"{pasted_link}/Press")
    if shared.exit_status != 0:
        log_message(f"share refuses the argument with {shared.get_error_code()}")
        return
    paths = [entry["path"] for entry in client.run_command("ls", shared.output["link"])["entries"]]
    assert_no_bug(paths != ["trailer.mov"], f"the link shared for 'Press' lists {paths}")
