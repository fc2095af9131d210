"""If the manifest of a replaced link is lost, a new member's `ls` detaches the intact version
after it. In all homes, the project's name then leads to the lost link.

In the control, no chunk is lost.
"""

import base64
import time

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.formats import corrupt_all_copies
from harness.team_network import TEAM, Production, list_upload_names

# The ledger counts the denials only of nodes that a census has found before the record.
CENSUS_DELAY_S = 25


def list_root_addresses(link):
    """Returns the addresses of the root's chunk and of its mirror."""
    value = base64.urlsafe_b64decode(link.removeprefix("lark2"))
    return [value[:32], value[71:103]]


def test_lost_earlier_manifest_detaches_no_intact_version(stack, directory):
    production = Production(stack, directory)
    owner, writer = production.owner, production.add_member("writer", "writer")
    production.add_card(owner, "A001", "Film")
    replaced_link = production.add_card(owner, "A002", "Film")["link"]
    time.sleep(CENSUS_DELAY_S)
    for name in ("B001", "B002"):
        production.add_card(writer, name, "Film")
    owner.run_command("ls", *TEAM)
    if not IS_CONTROL:
        corrupt_all_copies(directory, list_root_addresses(replaced_link))
    outcome = owner.try_command("get", "Film", directory / "first_copy", *TEAM)
    require_condition(outcome.exit_status == 0, "the latest version is intact")

    production.add_member("reader", "reader").try_command("ls", *TEAM)

    outcome = owner.try_command("get", "Film", directory / "second_copy", *TEAM)
    assert_no_bug(
        not (directory / "second_copy/B002/B002.mov").exists(),
        f"after a reader's ls, the owner's get Film: {describe_outcome(outcome)}; "
        f"ls lists {list_upload_names(owner)}",
    )
