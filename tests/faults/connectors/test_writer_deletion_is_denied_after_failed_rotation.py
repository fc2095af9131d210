"""A writer's deletion gets AccessDenied also while the home has the secret of a failed rotation.

That rotation has ended, so no repetition of the request can succeed. The control has no rotation.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.s3_requests import BUCKET, create_sdk_client, start_endpoint, try_request
from harness.team_network import TEAM, Production


def test_writer_deletion_is_denied_after_failed_rotation(stack, directory):
    production = Production(stack, directory, 5)
    writer = production.add_member("writer", "writer")
    production.add_card(writer, "A001", BUCKET)
    if not IS_CONTROL:
        ledger = production.network.ledgers[0]
        ledger.kill()
        outcome = writer.try_command("key", "rotate", "--retry-for", "3s")
        require_condition(outcome.exit_status != 0, "the rotation has failed")
        ledger.start()
    production.add_card(writer, "A002", BUCKET, "--retry-for", "2m")

    s3 = create_sdk_client(start_endpoint(stack, writer, *TEAM))
    require_condition(try_request(s3.put_object, Key="new", Body=b"1") == "ok", "it can add")
    answer = try_request(s3.delete_object, Key="A001/A001.mov")
    assert_no_bug(not answer.startswith("AccessDenied"), f"the deletion gets '{answer}'")
