"""After a rotation, the S3 endpoint must still answer AccessDenied beyond --max-total.

The answer to one of its payments is delayed during the rotation. In the control, it is not.
"""

import os
import threading

from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import MIB
from harness.programs import wait_until
from harness.s3_requests import BUCKET, create_sdk_client, start_endpoint, start_thread, try_request

MAX_TOTAL = 4000
READ_TIMEOUT_S = 60


def test_spending_limit_refuses_after_key_rotation(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_proxied_ledger()
    network.add_nodes(5, "--positions", 16)
    network.wait_for_nodes()
    client = network.create_client("client", BALANCE)
    endpoint = start_endpoint(stack, client, "--max-total", MAX_TOTAL, "--retry-for", "20s")
    s3 = create_sdk_client(endpoint, READ_TIMEOUT_S)
    s3.create_bucket(Bucket=BUCKET)

    # The proxy has threads for each connection, so only the connections that exist now stall.
    stalled_threads = set() if IS_CONTROL else set(threading.enumerate())
    payment_count = network.count_payments()
    network.proxy.hold_replies = lambda: (
        threading.current_thread() in stalled_threads and network.count_payments() > payment_count
    )
    first_request = start_thread(try_request, s3.put_object, Key="a", Body=os.urandom(9 * MIB))
    wait_until(lambda: network.count_payments() > payment_count, 30, "the endpoint pays")
    if IS_CONTROL:
        first_request.result(60)
    client.run_command("key", "rotate")
    wait_until(lambda: "new secret" in endpoint.log_path.read_text(), 30, "the adoption")
    wait_until(lambda: try_request(s3.list_objects_v2) == "ok", 30, "the new secret is in use")
    log_message(endpoint.log_path.read_text())
    network.proxy.hold_replies = lambda: False

    for index in range(10):
        result = try_request(s3.put_object, Key=f"clip{index}", Body=os.urandom(5 * MIB))
        log_message(result, "with a debit of", BALANCE - client.get_balance())
        if result != "ok":
            break
    assert_no_bug("spending_limit" not in result, f"at the limit, the result is: {result}")
