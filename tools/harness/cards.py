"""Exchangeable cards and drives, and the jobs that save them."""

import os
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.devnet import Client, Devnet, run_devnet
from harness.fault_test import log_message, require_condition
from harness.footage import MIB, write_random_file
from harness.formats import list_full_chunks
from harness.programs import Json, wait_until
from harness.upload_queue import add_job, list_jobs, wait_for_state

CLIP_SIZE = 4 * MIB
ENDED_STATES = ("saved", "failed", "cancelled")
# With this limit, the job of add_slow_job sends for several minutes.
BANDWIDTH_LIMIT = "1M"


class EarlierClient(Client):
    """Runs the program of release 0.4.0."""

    def build_command(self, *arguments: object) -> list[str]:
        program = Path(os.environ["RELEASE_0_4_BIN"], "larkspur")
        return [str(program), *super().build_command(*arguments)[1:]]


def start_devnet(stack: ExitStack, directory: Path) -> Devnet:
    return stack.enter_context(run_devnet(directory / "network", 3, group_size=3, standby_count=0))


def mount_volume(volume: Path, mount_point: Path) -> None:
    volume.mkdir(parents=True, exist_ok=True)
    mount_point.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "--bind", volume, mount_point], check=True)


def unmount_volume(mount_point: Path) -> None:
    """Is an orderly ejection, which succeeds only while no program has a file open."""
    command = ["umount", str(mount_point)]
    wait_until(lambda: subprocess.run(command).returncode == 0, 20, f"{mount_point} is unmounted")


def add_slow_job(client: Client, directory: Path) -> str:
    """Adds a job that keeps the upload turn under BANDWIDTH_LIMIT, until it is cancelled."""
    return add_job(client, write_random_file(directory / "LONG/long.mov", 400 * MIB).parent)


def save_card(client: Client, card: Path, project: str) -> tuple[str, list[bytes]]:
    """Returns the id of its verified job, and the chunks that it has added."""
    earlier_chunks = set(list_full_chunks(client.home))
    job_id = add_job(client, card, "--into", project, "--verify")
    wait_for_state(client, job_id, "saved")
    return job_id, list(set(list_full_chunks(client.home)) - earlier_chunks)


def wait_for_job(client: Client, job_id: str, states: tuple[str, ...], timeout_s: float) -> Json:
    """Returns the job once it has one of `states`, or else after `timeout_s`."""
    with suppress(TimeoutError):
        wait_until(
            lambda: list_jobs(client).get(job_id, {}).get("state") in states, timeout_s, "", 0.3
        )
    return list_jobs(client)[job_id]


def wait_for_scan(client: Client, job_id: str) -> None:
    """Lets the next job scan its source. It stays `queued`, so no output shows that step."""
    wait_until(lambda: job_id in list_jobs(client), 60, f"job {job_id} exists")
    time.sleep(4)


def describe_job(job: Json) -> str:
    keys = ("state", "is_copied", "safe_to_erase", "file_count", "paid_amount", "warnings", "error")
    return f"job {job['job_id']}: " + ", ".join(f"{key}={job[key]}" for key in keys)


def fetch_contents(client: Client, name: str, output_directory: Path) -> set[bytes]:
    """Returns the contents of all files of the upload `name`, or none if it does not exist."""
    client.try_command("get", name, output_directory)
    return {path.read_bytes() for path in output_directory.rglob("*") if path.is_file()}


def interrupt_after_copy(client: Client, *arguments: object) -> None:
    """Runs `put` with `arguments`, and sends SIGINT once the card can be removed."""
    command = client.build_command("put", *arguments, "--bwlimit", "100K")
    process = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )
    is_copied = any("can be removed" in line for line in process.stderr or ())
    process.send_signal(signal.SIGINT)
    process.communicate(timeout=60)
    require_condition(is_copied and process.returncode != 0, "put was interrupted after its copy")


def invert_byte(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))


def write_camera_card(root: Path, clip_name: str, size: int = CLIP_SIZE) -> Path:
    write_random_file(root / "DCIM/100MEDIA" / clip_name, size)
    return root


def list_unfinished_uploads(client: Client) -> list[Json]:
    entries = client.run_command("ls")["entries"]
    return [entry for entry in entries if entry["state"] == "unfinished"]


def list_matching_paths(client: Client, pattern: str) -> list[str]:
    """Returns NAME/PATH of each file of a listed upload whose name matches `pattern`."""
    entries = client.run_command("find", pattern)["entries"]
    return [f"{entry['name']}/{entry['path']}" for entry in entries]


def check_job(client: Client, job_id: str, *options: object) -> bool:
    """Returns whether `queue check` calls the card safe to erase. `queue list` must then agree."""
    outcome = client.try_command("queue", "check", job_id, *options)
    is_safe = bool(outcome.output["safe_to_erase"])
    log_message(f"queue check {job_id}:", outcome.output["last_check"])
    assert is_safe == (outcome.exit_status == 0) == read_job(client, job_id)["safe_to_erase"]
    return is_safe


def read_job(client: Client, job_id: str) -> Json:
    jobs = client.run_command("queue", "list", "--all")["jobs"]
    return dict(next(job for job in jobs if job["job_id"] == job_id))


def run_both_checks(client: Client, job_id: str, *options: object) -> list[bool]:
    """Checks the job without its card, which is a plain directory, and then with it."""
    card = Path(read_job(client, job_id)["source"])
    ejected_card = card.rename(card.with_name(card.name + ".ejected"))
    results = [check_job(client, job_id, *options)]
    ejected_card.rename(card)
    return [*results, check_job(client, job_id, *options)]


def is_called_safe(client: Client, job_id: str, *options: object) -> bool:
    """Returns whether `queue list` or either check calls the card safe to erase."""
    return read_job(client, job_id)["safe_to_erase"] or any(
        run_both_checks(client, job_id, *options)
    )
