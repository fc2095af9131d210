"""TM6: an owner can remove a member from a full team that has not had money.

In the control, no member has run `key rotate`.
"""

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.team_network import TEAM_NAME

ROTATING_MEMBER_COUNT = 8


def test_unfunded_team_removes_member_after_rotations(stack, directory):
    network = start_network(stack, directory, 5)
    owner = network.create_client("owner", BALANCE)
    owner.run_command("team", "create", TEAM_NAME)
    members = []
    for index in range(100):
        member = network.create_client(f"member{index}", 1000 * (index < ROTATING_MEMBER_COUNT))
        arguments = (TEAM_NAME, member.get_account(), "--role", "reader")
        if owner.try_command("team", "add", *arguments).exit_status != 0:
            break
        members.append(member)
    for member in [] if IS_CONTROL else members[:ROTATING_MEMBER_COUNT]:
        member.run_command("key", "rotate")
    outcome = owner.try_command("team", "remove", TEAM_NAME, members[-1].get_account())
    assert_no_bug(
        outcome.exit_status != 0,
        f"the removal from {len(members) + 1} members has {describe_outcome(outcome)}",
    )
