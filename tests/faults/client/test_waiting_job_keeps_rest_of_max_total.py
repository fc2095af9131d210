"""A job spends at most its `--max-total`, also if it has waited while another job was paying.

Each job pays for its card, and then waits because the card is ejected. The card returns with a
further clip, which exceeds the rest of the limit. The daemon's syncs take as long as on a busy
hard disk. In the control, no other job pays meanwhile.
"""

import time

from harness.cards import ENDED_STATES, start_devnet, wait_for_job
from harness.devnet import Client
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until
from harness.upload_queue import add_job, list_jobs, run_client_daemon

JOB_COUNT = 12
OTHER_JOB_COUNT = 75
CLIP_SIZE = 8 * MIB
WAIT_DURATION_S = 60


class SlowDiskClient(Client):
    def build_command(self, *arguments):
        tracer = [
            "strace",
            "-D",
            "-f",
            "--seccomp-bpf",
            "-o",
            "/dev/null",
            "--trace=fsync,fdatasync",
        ]
        tracer.append("--inject=fsync,fdatasync:delay_exit=120ms")
        return [*tracer, *super().build_command(*arguments)]


def test_waiting_job_keeps_rest_of_max_total(stack, directory):
    client = start_devnet(stack, directory).client
    cards = [directory / f"CARD_{index}" for index in range(JOB_COUNT)]
    for card in cards:
        write_random_file(card / "first.mov", CLIP_SIZE)
    max_total = client.run_command("put", cards[0], "--dry-run")["estimated_amount"] * 7 // 4

    job_ids = []
    for card in cards:
        job_ids.append(job_id := add_job(client, card, "--update", "--max-total", max_total))
        with run_client_daemon(client, "--bwlimit", "200K"):
            wait_until(lambda: list_jobs(client)[job_id]["paid_amount"] > 0, 60, "a payment", 0.1)
        card.rename(card.with_suffix(".ejected"))

    if not IS_CONTROL:
        clips = [write_random_file(directory / f"{index}.wav") for index in range(OTHER_JOB_COUNT)]
        client.run_command("queue", "add", *clips)
    with run_client_daemon(SlowDiskClient(client.home)):
        time.sleep(WAIT_DURATION_S)
    jobs = list_jobs(client)
    require_condition(
        all(jobs[job_id]["state"] not in ENDED_STATES for job_id in job_ids), "all wait"
    )

    for card in cards:
        write_random_file(card.with_suffix(".ejected") / "second.mov", CLIP_SIZE * 3 // 2)
        card.with_suffix(".ejected").rename(card)
    with run_client_daemon(client):
        amounts = [
            wait_for_job(client, job_id, ENDED_STATES, 60)["paid_amount"] for job_id in job_ids
        ]
    assert_no_bug(
        max(amounts) > max_total, f"with --max-total {max_total}, the jobs paid {amounts}"
    )
