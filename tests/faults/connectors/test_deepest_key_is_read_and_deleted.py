"""S3 reads and deletes a key that `put --into` has made deeper than any source.

In the control, the key has only the source's depth.
"""

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.s3_requests import BUCKET, create_sdk_client, list_keys, start_endpoint, try_request


def test_deepest_key_is_read_and_deleted(stack, directory):
    client = start_devnet(stack, directory).client
    write_random_file(directory / "A" / ("d/" * 250) / "clip.mov", 1000)
    client.run_command("put", directory / "A", "--into", BUCKET + "/p" * (0 if IS_CONTROL else 16))
    s3 = create_sdk_client(start_endpoint(stack, client))
    (key,) = list_keys(s3)
    results = [try_request(operation, Key=key) for operation in (s3.get_object, s3.delete_object)]
    keys = list_keys(s3)
    assert_no_bug(
        results != ["ok", "ok"] or keys,
        f"GET and DELETE give {[result[:20] for result in results]}, and leave {len(keys)} keys",
    )
