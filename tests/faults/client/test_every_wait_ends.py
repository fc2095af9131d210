"""Each command and server request ends within MAX_TIMEOUT_FACTOR times its --retry-for.

All run at once, and each has more files, sources, records or rivals than that factor. The control
has no fault.
"""

import os
import signal
from collections import defaultdict
from concurrent.futures import wait

import pytest

from harness.connectors import send_request, start_gateway
from harness.fault_network import BALANCE, start_network
from harness.fault_test import (
    IS_CONTROL,
    assert_no_bug,
    describe_outcome,
    log_message,
    require_condition,
)
from harness.footage import MIB, write_random_file
from harness.s3_requests import (
    BUCKET,
    create_sdk_client,
    read_object,
    start_endpoint,
    start_thread,
    try_request,
)
from harness.team_network import Production
from harness.waiting_operations import SUCCESS, Need, Workload

TIMEOUT_S = 10
MAX_TIMEOUT_FACTOR = 6


def apply_fault(stack, network, fault):
    """Returns the needs that `fault` denies."""
    if IS_CONTROL:
        return Need.NOTHING
    if fault == "full_nodes":
        network.set_min_free_space("1000T")
        return Need.SPACE
    if fault == "dead_nodes":
        network.stop_nodes()
        return Need.NODES
    for process in network.nodes if fault == "paused_nodes" else network.ledgers:
        process.send_signal(signal.SIGSTOP)
        stack.callback(process.send_signal, signal.SIGCONT)
    return Need.NODES if fault == "paused_nodes" else Need.LEDGER


@pytest.mark.parametrize(
    "fault",
    [
        "paused_ledger",
        pytest.param("full_nodes", marks=[pytest.mark.slow, pytest.mark.known_bug]),
        pytest.param("dead_nodes", marks=pytest.mark.slow),
        pytest.param("paused_nodes", marks=pytest.mark.slow),
    ],
)
def test_every_wait_ends(stack, directory, fault):
    production = Production(stack, directory, 5)
    operations = Workload(stack, production, TIMEOUT_S).operations
    log_message("the footage is saved")
    denied_needs = apply_fault(stack, production.network, fault)

    futures = [start_thread(operation.run) for operation in operations]
    wait(futures, 2 * MAX_TIMEOUT_FACTOR * TIMEOUT_S)

    outcomes = defaultdict(list)
    problems = {}
    for operation, future in zip(operations, futures, strict=True):
        if not future.done():
            problems[operation.name] = "has not ended"
            continue
        result, duration_s = future.result()
        outcomes[operation.name].append((duration_s, result))
        must_fail = bool(operation.needs & denied_needs & ~operation.optional_needs)
        may_fail = bool((operation.needs | operation.optional_needs) & denied_needs)
        if duration_s > MAX_TIMEOUT_FACTOR * TIMEOUT_S or (
            must_fail if result == SUCCESS else not may_fail
        ):
            problems[operation.name] = f"{result} after {duration_s:.0f} s"
    for name, results in outcomes.items():
        log_message("{}: {:.0f} s, {:.100}".format(name, *max(results)))
    if fault == "full_nodes":
        # Only the late end of this command is the known bug.
        assert set(problems) <= {"repair --all"}, problems
        assert "repair --all" in outcomes
    assert_no_bug(problems, f"with {fault}: {problems}")


def test_slow_transfers_outlast_their_timeout(stack, directory):
    timeout_s, size = 3, 12 * MIB
    options = ("--retry-for", f"{timeout_s}s", "--bwlimit", "1M")
    network = start_network(stack, directory, 5)
    client = network.create_client("client", BALANCE)
    clip = write_random_file(directory / "clip.mov", size)
    link = client.run_command("put", clip, "--into", BUCKET)["link"] + "/clip.mov"
    # Each has a limit of its own.
    reader, writer, small_writer = (
        create_sdk_client(start_endpoint(stack, client, *options, "--spool-dir", directory / name))
        for name in ("reader", "writer", "small_writer")
    )
    address = start_gateway(
        stack, client, directory / "gateway.log", *options[1:], "--cache-size", "0"
    )
    new_clip = write_random_file(directory / "new.mov", size)

    def run_command(*arguments):
        outcome = client.try_command(*arguments, *options)
        return SUCCESS if outcome.exit_status == 0 else describe_outcome(outcome)

    def compare_content(read_content):
        return SUCCESS if read_content() == clip.read_bytes() else "other bytes"

    def put_small_objects():
        bodies = {f"small{index}": os.urandom(MIB) for index in range(size // MIB)}
        requests = [
            start_thread(try_request, small_writer.put_object, Key=key, Body=body)
            for key, body in bodies.items()
        ]
        return " ".join({request.result()[0] for request in requests})

    futures = {
        "put": start_thread(run_command, "put", new_clip),
        "get": start_thread(run_command, "get", link, directory / "copy.mov"),
        "pin": start_thread(
            run_command, "pin", link, "--cache-dir", directory / "cache", "--cache-size", "1G"
        ),
        "gateway": start_thread(compare_content, lambda: send_request(address, f"/{link}")[1]),
        "GetObject": start_thread(compare_content, lambda: read_object(reader, "clip.mov")),
        "PutObject": start_thread(try_request, writer.put_object, Key="a", Body=os.urandom(size)),
        "small objects": start_thread(put_small_objects),
    }
    results = {name: future.result(180) for name, future in futures.items()}
    assert_no_bug(any(result != SUCCESS for result, _ in results.values()), f"{results}")
    require_condition(
        all(duration_s > 2 * timeout_s for _, duration_s in results.values()), "each one is slow"
    )
