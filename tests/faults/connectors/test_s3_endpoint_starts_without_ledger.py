"""An S3 endpoint that restarts while the ledger is down serves reads from the home's catalog."""

import os

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.s3_endpoint import S3Endpoint
from harness.s3_requests import create_sdk_client, start_endpoint, try_request


def test_s3_endpoint_starts_without_ledger(stack, directory, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    network = start_network(stack, directory)
    endpoint = S3Endpoint(network.create_client("client", BALANCE), "--retry-for", "10s")
    stack.callback(lambda: endpoint.process.kill())
    sdk, body = endpoint.create_sdk_client(), os.urandom(1000)
    sdk.create_bucket(Bucket="film")
    sdk.put_object(Bucket="film", Key="clip", Body=body)

    network.ledgers[0].kill()
    failure = None
    try:
        if not IS_CONTROL:
            endpoint.kill_and_restart()
    except (RuntimeError, TimeoutError) as error:
        failure = f"the restarted endpoint does not serve: {error}"
    if (
        not failure
        and endpoint.create_sdk_client().get_object(Bucket="film", Key="clip")["Body"].read()
        != body
    ):
        failure = "the object has other bytes"
    assert_no_bug(failure, failure or "the object is readable while the ledger is down")


def test_home_without_records_denies_no_bucket(stack, directory):
    """Regression: it answered NoSuchBucket and an empty list of buckets."""
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    editor, _ = network.recover_client("editor", network.copy_recovery_kit(client))
    create_sdk_client(start_endpoint(stack, client)).create_bucket(Bucket="film")
    if not IS_CONTROL:
        network.ledgers[0].kill()
    s3 = create_sdk_client(start_endpoint(stack, editor, "--retry-for", "3s"))

    def require_bucket(**_):
        assert_no_bug(not s3.list_buckets()["Buckets"], "the list of buckets")

    results = [try_request(s3.list_objects_v2), try_request(require_bucket)]
    expected = "ok" if IS_CONTROL else "ServiceUnavailable"
    assert_no_bug(any(not result.startswith(expected) for result in results), f"{results}")
