"""A watch saves the stable files of its directory although one subdirectory is unreadable.

Another user's directory of mode 0700 appears in the watched one. In the control, a file does.
"""

import os
import time

from harness.devnet import Client
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_clips
from harness.upload_queue import list_jobs, run_client_daemon

OTHER_USER_ID = 12345
TIMEOUT_S = 40


class UnprivilegedClient(Client):
    def build_command(self, *arguments):
        prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
        return [*prefix, *super().build_command(*arguments)]


def count_saved_files(client):
    return sum(job["file_count"] for job in list_jobs(client).values() if job["state"] == "saved")


def test_watch_saves_files_beside_unreadable_directory(stack, directory):
    home = start_network(stack, directory, 5).create_client("client", 10**9).home
    client = UnprivilegedClient(home)
    (watched := directory / "Ingest").mkdir()
    client.run_command("watch", "add", watched, "--into", "Film", "--settle", "2s")
    foreign = watched / "foreign"
    if IS_CONTROL:
        foreign.write_text("private")
    else:
        foreign.mkdir()
    foreign.chmod(0o700)
    os.chown(foreign, OTHER_USER_ID, OTHER_USER_ID)
    write_clips(watched, "a.mov", "z.mov")
    stack.enter_context(run_client_daemon(client))
    deadline = time.monotonic() + TIMEOUT_S
    while count_saved_files(client) < 2 and time.monotonic() < deadline:
        time.sleep(0.5)
    saved_count = count_saved_files(client)
    error = client.run_command("watch", "list")["watches"][0]["error"]
    assert_no_bug(saved_count < 2, f"{saved_count} of 2 readable clips are saved; {error}")
