"""Continuous uploads, as load for tests of the ledger."""

import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field

from harness.devnet import Client
from harness.programs import wait_until

FILE_SIZE = 3 << 20
PROGRESS_TIMEOUT_S = 180


@dataclass(frozen=True)
class Upload:
    client: Client
    link: str
    duration_s: float


@dataclass
class UploadLoad:
    clients: list[Client]
    interval_s: float = 0
    uploads: list[Upload] = field(default_factory=list)
    stop: threading.Event = field(default_factory=threading.Event)

    def wait_for_progress(self) -> None:
        """Waits until each client has saved a file that it started after this call."""
        first_index = len(self.uploads)

        def has_progress() -> bool:
            finished = [upload.client for upload in self.uploads[first_index:]]
            return self.stop.is_set() or all(finished.count(item) >= 2 for item in self.clients)

        wait_until(has_progress, PROGRESS_TIMEOUT_S, "every client saves two more files")

    def run_client(self, client: Client) -> None:
        try:
            while not self.stop.wait(self.interval_s):
                start_time = time.monotonic()
                link = client.run_command("put", "-", stdin=os.urandom(FILE_SIZE))["link"]
                self.uploads.append(Upload(client, link, time.monotonic() - start_time))
        finally:
            self.stop.set()

    def list_prices(self, client: Client) -> dict[str, int]:
        """Maps the address of each chunk that `client` has saved to its price."""
        links = [upload.link for upload in self.uploads if upload.client == client]
        return {
            chunk["address"]: chunk["price"]
            for link in links
            for chunk in client.run_command("receipts", link)["chunks"]
        }


@contextmanager
def run_uploads(clients: list[Client], interval_s: float = 0) -> Iterator[UploadLoad]:
    """Each client saves new files until exit, which raises the error of any failed upload."""
    load = UploadLoad(clients, interval_s)
    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(load.run_client, client) for client in clients]
        try:
            load.wait_for_progress()
            yield load
        finally:
            load.stop.set()
        for future in futures:
            future.result()
