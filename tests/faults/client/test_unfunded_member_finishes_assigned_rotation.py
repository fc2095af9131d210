"""TM1, C33, M15: a member without a balance finishes `key rotate` after `unfreeze --key`.

In the control, the member's account has had a deposit.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.team_network import TEAM, Production


def test_unfunded_member_finishes_assigned_rotation(stack, directory):
    production = Production(stack, directory, 5)
    network, writer = production.network, production.add_member("writer", "writer")
    account = writer.get_account()
    if IS_CONTROL:
        network.run_command("deposit", account, 1000, "--reference", "bank-2")
    production.add_card(writer, "A001", "Film")
    network.run_command("freeze", account)
    message = writer.try_command("key", "rotate").output["error"]["message"]
    network.run_command(*message.split("`larkspur-ledger ")[1].split("`")[0].split())
    outcomes = [writer.try_command("key", "rotate") for _ in range(3)]
    for arguments in (("ls",), ("ls", *TEAM), ("verify", "--all")):
        log_message(arguments, describe_outcome(writer.try_command(*arguments)))
    assert_no_bug(
        outcomes[-1].exit_status != 0,
        f"key rotate has {[*map(describe_outcome, outcomes)]}: {outcomes[-1].output.get('error')}",
    )
