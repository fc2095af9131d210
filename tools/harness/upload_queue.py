"""A client's daemon, its queue and its API."""

import http.client
import json
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from urllib.parse import urlencode, urlsplit

from harness.daemon import Daemon
from harness.devnet import Client
from harness.programs import Json, wait_until


@contextmanager
def run_client_daemon(client: Client, *options: object) -> Iterator[Daemon]:
    log_path = client.home.with_name(client.home.name + "-daemon.log")

    def read_address() -> str | None:
        with suppress(FileNotFoundError):
            return (client.home / "daemon.json").read_text()
        return None

    # A killed daemon leaves its file.
    stale_address = read_address()
    daemon = Daemon(client.build_command("daemon", *options), log_path)
    try:
        wait_until(lambda: read_address() not in (None, stale_address), 30, "the daemon listens")
        yield daemon
    finally:
        daemon.stop()


def add_job(client: Client, *arguments: object) -> str:
    return str(client.run_command("queue", "add", *arguments)["job_id"])


def list_jobs(client: Client) -> dict[str, Json]:
    return {job["job_id"]: job for job in client.run_command("queue", "list")["jobs"]}


def wait_for_state(client: Client, job_id: str, state: str, timeout_s: float = 120) -> Json:
    def find_job() -> Json:
        job = list_jobs(client).get(job_id, {"state": None})
        if job["state"] != state and job["state"] in ("saved", "failed", "cancelled"):
            raise RuntimeError(f"expected the state {state}: {job}")
        return job if job["state"] == state else {}

    return wait_until(find_job, timeout_s, f"job {job_id} is {state}")


@dataclass(frozen=True)
class DaemonApi:
    """`url` is the one that `larkspur ui` prints."""

    url: str
    timeout_s: float = 60

    def call_method(
        self, name: str, headers: dict[str, str] | None = None, **arguments: object
    ) -> tuple[int, Json]:
        parts = urlsplit(self.url)
        token = {"Authorization": "Bearer " + parts.fragment.removeprefix("token=")}
        with closing(
            http.client.HTTPConnection(parts.netloc, timeout=self.timeout_s)
        ) as connection:
            connection.request(
                "POST", f"/api/{name}", urlencode(arguments), token | (headers or {})
            )
            response = connection.getresponse()
            return response.status, json.load(response)

    def check_job(self, job_id: str) -> Json:
        """Does what the button of a job does, and returns the job once that check has ended."""
        status, answer = self.call_method("check-job", job_id=job_id)
        assert status == 200, answer

        def find_checked_job() -> Json:
            state = self.call_method("get-state")[1]
            if job_id in state["account"]["checks"]:
                return {}
            return dict(next(job for job in state["jobs"] if job["job_id"] == job_id))

        return wait_until(find_checked_job, self.timeout_s, f"job {job_id} is checked")
