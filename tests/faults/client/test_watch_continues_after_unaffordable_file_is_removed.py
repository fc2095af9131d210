"""A watched file exceeds the balance, and the user removes it."""

import time
from contextlib import ExitStack
from pathlib import Path

from harness.cards import describe_job, fetch_contents, start_devnet, wait_for_job
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.upload_queue import list_jobs, run_client_daemon


def test_watch_continues_after_unaffordable_file_is_removed(
    stack: ExitStack, directory: Path
) -> None:
    network = start_devnet(stack, directory)
    ingest = directory / "Ingest"
    large_clip = write_random_file(ingest / "large.mov", 100 * MIB)
    balance_before = network.client.get_balance()
    network.client.run_command("put", write_random_file(directory / "sample.mov", 20 * MIB))
    client = network.create_client(
        directory / "home", balance_before - network.client.get_balance()
    )
    if IS_CONTROL:
        large_clip.unlink()
    client.run_command("watch", "add", ingest, "--into", "Film", "--settle", "1s")
    with run_client_daemon(client):
        if not IS_CONTROL:
            wait_until(lambda: "1" in list_jobs(client), 30, "the watch adds job 1")
            error = wait_for_job(client, "1", ("waiting",), 60)["error"]
            require_condition(error and error["code"] == "insufficient_funds", f"error={error}")
            time.sleep(15)
            large_clip.unlink()
        clip = write_random_file(ingest / "a.mov", 200_000).read_bytes()
        for attempt in range(8):
            time.sleep(5)
            saved = fetch_contents(client, "Film", directory / f"output{attempt}")
            if clip in saved:
                break
        job = list_jobs(client)["1"]
    assert_no_bug(clip not in saved, f"affordable clip saved: {clip in saved}; {describe_job(job)}")
