"""Cancelled Pay requests must not take the ledger beyond its limits on payments in progress.

An account with a balance of 100 units sends Pay requests with invalid quote signatures, at most 16
at a time, and resets them before they are answered. The ledger runs on two cores. Afterwards
another client runs `put`. In the control the account waits for each response.
"""

import os
import struct
import subprocess
import time

import psutil
import pytest
from nacl.signing import SigningKey

from harness import wire
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.ledger import LedgerNetwork
from harness.rpc import RpcConnection, create_context_from_seed, encode_field, format_account

OPEN_ACCOUNT, PAY, RESET_FRAME = 64, 66, 4
BATCH_SIZE, CONCURRENT_REQUEST_COUNT = 128, 16
DURATION_S = 30
# The 2,048 chunks that one account may have in payment take about 1 s.
MAX_REMAINING_CPU_TIME_S = 5


@pytest.mark.slow
def test_cancelled_payments_stay_within_limits(directory, stack):
    network = LedgerNetwork(directory, stack, 1, {})
    # The ledger sizes its thread pool by this file.
    (directory / "online").write_text("0-1\n")
    command = ["mount", "--bind", directory / "online", "/sys/devices/system/cpu/online"]
    subprocess.run(command, check=True)
    all_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(all_cores)[-2:])
    network.start_ledgers()
    os.sched_setaffinity(0, all_cores)
    network.add_nodes(5)
    client = network.create_client("client", 10**9)
    key = SigningKey.generate()
    context = create_context_from_seed(directory / "account.pem", bytes(key))
    ledger = RpcConnection(context, network.network_file, network.endpoints[0])
    ledger.call_method(OPEN_ACCOUNT)
    network.run_command("deposit", format_account(bytes(key.verify_key)), 100, "--reference", "a")

    signature = encode_field(2, key.sign(b"").signature)
    quotes = b"".join(
        encode_field(2, encode_field(1, encode_field(2, bytes.fromhex(node_id))) + signature)
        for node_id in network.node_ids
    )
    body = encode_field(1, os.urandom(32)) + b"".join(
        encode_field(2, encode_field(1, os.urandom(32)) + quotes) for _ in range(BATCH_SIZE)
    )
    process = psutil.Process(network.ledgers[0].pid)
    initial_size = process.memory_info().rss
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        if IS_CONTROL:
            ledger.call_method(PAY, body)
            continue
        stream_ids = range(ledger.stream_id + 1, ledger.stream_id + 1 + CONCURRENT_REQUEST_COUNT)
        ledger.stream_id = stream_ids[-1]
        for stream_id in stream_ids:
            ledger.socket.sendall(wire.encode_request(stream_id, PAY, wire.CONTROL, body))
        # These reads queue behind those of the payments, which then reach the compute threads.
        for _ in range(3):
            ledger.call_method(OPEN_ACCOUNT)
        for stream_id in stream_ids:
            ledger.socket.sendall(struct.pack(">BIB", RESET_FRAME, stream_id, 0))
    ledger.close()
    growth_mib = (process.memory_info().rss - initial_size) >> 20
    print(f"sent {ledger.stream_id} requests in {DURATION_S} s")

    (directory / "clip").write_bytes(os.urandom(1000))
    start_time, start_cpu_time = time.monotonic(), process.cpu_times().user
    outcome = client.try_command("put", directory / "clip", "--retry-for", "60s")
    duration_s = time.monotonic() - start_time
    cpu_time_s = process.cpu_times().user - start_cpu_time
    assert_no_bug(
        cpu_time_s > MAX_REMAINING_CPU_TIME_S,
        f"the ledger grew by {growth_mib} MiB; after the account had disconnected, it used "
        f"{cpu_time_s:.0f} s of CPU time, and another client's "
        f"put ended with {outcome.get_error_code() or 'success'} after {duration_s:.0f} s",
    )
