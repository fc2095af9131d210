"""Wherever its source, destination or network fails, a command ends with a named error.

Each seed selects the system call from which on all calls of one kind fail.
"""

import json
import random
import subprocess

import pytest

from harness.footage import MIB, describe_tree, write_clips

FILE_ERRORS = {"io_error", "disk_full"}
NETWORK_ERRORS = {"network_unreachable", "ledger_unavailable", "unavailable"}
# The command, the calls, their error, about how many of them one thread makes, and the results.
FAULTS = {
    "source": ("put", "pread64", "EIO", 4, {"source_unreadable"}),
    "home-write": ("put", "pwrite64", "ENOSPC", 60, FILE_ERRORS),
    "home-sync": ("put", "fsync,fdatasync", "EIO", 5, FILE_ERRORS),
    "upload": ("put", "sendto,sendmsg", "ECONNRESET", 20, NETWORK_ERRORS),
    "output-write": ("get", "pwrite64", "ENOSPC", 4, FILE_ERRORS),
    "output-sync": ("get", "fsync,fdatasync,syncfs", "EIO", 3, FILE_ERRORS),
    "download": ("get", "recvfrom,recvmsg", "ECONNRESET", 40, NETWORK_ERRORS),
}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault", FAULTS)
def test_failure_gives_named_error_and_command_resumes(client, tmp_path, fault, seed):
    verb, calls, error, call_count, expected_codes = FAULTS[fault]
    first_call = random.Random(f"{fault} {seed}").randint(1, call_count)
    card = write_clips(tmp_path / "card", "a.mov", "b.mov", "c.mov", size=3 * MIB + 1)
    put, get = ("put", card), ("get", "card", tmp_path / "copy")
    if verb == "get":
        client.run_command(*put)
    tracer = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={calls}"]
    tracer += ["-e", f"inject={calls}:error={error}:when={first_call}+"]
    if fault == "source":
        tracer += [f"--trace-path={path}" for path in card.iterdir()]
    command = client.build_command(*(put if verb == "put" else get), "--retry-for", "1s", "--json")
    result = subprocess.run([*tracer, *command], capture_output=True, timeout=110)
    if result.returncode != 0:
        assert json.loads(result.stdout)["error"]["code"] in expected_codes, result.stderr
        client.run_command(*(put if verb == "put" else get))
    if verb == "put":
        client.run_command(*get)
    assert describe_tree(tmp_path / "copy") == describe_tree(card)
    (upload,) = client.run_command("ls")["entries"]
    assert 10**9 - client.get_balance() == 100 * upload["chunk_count"]
