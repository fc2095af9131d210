"""S3 reads and deletes each key that it lists, also one that `put` has made over 1,024 bytes long.

In the control, the key is shorter.
"""

from harness.cards import start_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.s3_requests import BUCKET, create_sdk_client, list_keys, start_endpoint, try_request


def test_longest_key_is_read_and_deleted(stack, directory):
    client = start_devnet(stack, directory).client
    path = ("d" * 200 + "/") * (4 if IS_CONTROL else 6)
    write_random_file(directory / "A" / path / "clip.mov", 1000)
    client.run_command("put", directory / "A", "--into", BUCKET)
    s3 = create_sdk_client(start_endpoint(stack, client))
    operations = (s3.get_object, s3.delete_object)
    results = [try_request(operation, Key=key) for key in list_keys(s3) for operation in operations]
    assert_no_bug(set(results) - {"ok"}, f"GET and DELETE of the listed key give {results}")
    assert try_request(s3.put_object, Key="k/" * 512 + "k", Body=b"").startswith("KeyTooLong")
