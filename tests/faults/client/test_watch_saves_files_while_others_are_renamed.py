"""A watch saves stable files while another program delivers frames into its directory.

That program writes each frame under a temporary name and then renames it, as rsync, Syncthing and
renderers do. In the control, it writes each frame under its final name.
"""

import itertools
import threading
import time

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips
from harness.upload_queue import list_jobs, run_client_daemon

EARLIER_FRAME_COUNT = 20_000
FRAME_DURATION_S = 1 / 50
TIMEOUT_S = 60


def deliver_frames(frame_directory, stop_event):
    for index in itertools.count(EARLIER_FRAME_COUNT):
        path = frame_directory / f"frame{index:06}.dpx"
        temporary_path = path if IS_CONTROL else path.with_suffix(".tmp")
        temporary_path.write_text(str(index))
        if stop_event.wait(FRAME_DURATION_S):
            return
        temporary_path.rename(path)


def has_saved_job(client):
    return any(job["state"] == "saved" for job in list_jobs(client).values())


def test_watch_saves_files_while_others_are_renamed(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", 10**9)
    watched = write_clips(directory / "Ingest", "finished.mov")
    (frame_directory := watched / "frames").mkdir()
    for index in range(EARLIER_FRAME_COUNT):
        (frame_directory / f"frame{index:06}.dpx").write_text(str(index))
    client.run_command("watch", "add", watched, "--into", "Film", "--settle", "2s")
    stop_event = threading.Event()
    writer = threading.Thread(target=deliver_frames, args=(frame_directory, stop_event))
    writer.start()
    stack.callback(writer.join)
    stack.callback(stop_event.set)
    stack.enter_context(run_client_daemon(client))
    deadline = time.monotonic() + TIMEOUT_S
    while not has_saved_job(client) and time.monotonic() < deadline:
        time.sleep(1)
    states = [job["state"] for job in list_jobs(client).values()]
    error = client.run_command("watch", "list")["watches"][0]["error"]
    assert_no_bug("saved" not in states, f"job states: {states}; the watch's error: {error}")
