"""One file that a watch's job refuses holds up no other file.

That file is the recovery kit, or a clip that exceeds `--max-total` only with its manifest and
parity. In the control, there is no kit, and the clip exceeds the limit by its data alone.
"""

import shutil
from contextlib import suppress

import pytest

from harness.cards import describe_job, list_matching_paths
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.upload_queue import list_jobs, run_client_daemon

CHUNK_PRICE = 100
MAX_CHUNK_COUNT = 20


@pytest.mark.parametrize("refused_file", ["kit", "clip"])
def test_watch_saves_clips_beside_refused_file(stack, directory, refused_file):
    network = start_network(stack, directory, 3, group_size=3, standby_count=0)
    client = network.create_client("client", BALANCE)
    ingest = write_random_file(directory / "Ingest/small.mov", MIB).parent
    options = ["--into", "Film", "--settle", "1s"]
    if refused_file == "clip":
        size = (MAX_CHUNK_COUNT + 5 if IS_CONTROL else MAX_CHUNK_COUNT - 1) * MIB
        write_random_file(ingest / "large.mov", size)
        options += ["--max-total", MAX_CHUNK_COUNT * CHUNK_PRICE]
    elif not IS_CONTROL:
        shutil.copy(network.copy_recovery_kit(client), ingest / "kit.txt")
    client.run_command("watch", "add", ingest, *options)
    stack.enter_context(run_client_daemon(client))
    with suppress(TimeoutError):
        wait_until(lambda: list_matching_paths(client, "small.mov"), 30, "the clip is saved", 1)
    paths = list_matching_paths(client, "small.mov")
    jobs = [describe_job(job) for job in list_jobs(client).values()]
    assert_no_bug(not paths, f"small.mov is saved as {paths}; {jobs}")
