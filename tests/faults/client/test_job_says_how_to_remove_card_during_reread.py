"""A copied job does not say that its card can be removed while the verdict rereads that card.

That phase is short for a small card, so the test stores it. The control stores another phase.
"""

import fcntl
import subprocess

from harness.cards import start_devnet, write_camera_card
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.formats import execute_sql
from harness.upload_queue import add_job

PHASE = b"comparing" if IS_CONTROL else b"rereading"
# Of a QueuedJob: the state RUNNING, the phase, and is_copied.
FIELDS = b"\x40\x01\x52\x0b\x0a\x09" + PHASE + b"\x80\x01\x01"


def test_job_says_how_to_remove_card_during_reread(stack, directory):
    client = start_devnet(stack, directory).client
    card = write_camera_card(directory / "A001", "a.mov")
    add_job(client, card, "--copy-to", directory / "ssd", "--verify")
    ((record,),) = execute_sql(client.home / "queue.sqlite", "SELECT record FROM jobs")
    execute_sql(client.home / "queue.sqlite", "UPDATE jobs SET record = ?", record + FIELDS)
    # A job is shown as running only while a daemon has this lock.
    fcntl.flock(stack.enter_context((client.home / "daemon.lock").open("w")), fcntl.LOCK_EX)

    text = subprocess.check_output(client.build_command("queue", "list"), text=True)
    require_condition("Copied: " in text and PHASE.decode() in text, text)
    assert_no_bug(("can be removed" in text) != IS_CONTROL, text)
