"""DeleteObject of one key also deletes the listed key of its directory, if `put` has saved that.

The card then differs from its upload, so `verify --source` fails.

In the control, the temporary object is outside the card.
"""

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_clips
from harness.s3_requests import BUCKET, create_sdk_client, list_keys, start_endpoint


def test_deletion_keeps_listed_empty_directory(stack, directory):
    client = start_devnet(stack, directory).client
    card = write_clips(directory / "CARD", "A001.mov")
    (card / "MISC").mkdir()
    client.run_command("put", card, "--into", BUCKET, "--verify")
    s3 = create_sdk_client(start_endpoint(stack, client))
    expected_keys = list_keys(s3)
    require_condition("CARD/MISC/" in expected_keys, "the empty directory is an object")

    key = "OTHER/notes.txt" if IS_CONTROL else "CARD/MISC/notes.txt"
    s3.put_object(Bucket=BUCKET, Key=key, Body=b"notes")
    s3.delete_object(Bucket=BUCKET, Key=key)
    keys = list_keys(s3)
    outcome = client.try_command("verify", f"{BUCKET}/CARD", "--source", card)
    assert_no_bug(
        keys != expected_keys,
        f"the keys are {keys}, expected {expected_keys}; verify: {describe_outcome(outcome)}",
    )
