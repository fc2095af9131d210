"""Records each chunk's evidence when a home commits it as saved, which bounds its receipts' age."""

import contextlib
import sqlite3
import threading
from collections.abc import Iterator
from pathlib import Path

from testbed.context import HostContext
from testbed.product import CLIENT_DATABASE_NAME, SAVED_CHUNKS_QUERY

POLL_INTERVAL_S = 1


def expand_evidence(database: sqlite3.Connection, address: bytes, stored: bytes) -> bytes:
    """Undoes the dictionary compression of docs/reference/formats.md."""
    if not stored.startswith(b"\0"):
        return stored
    expanded, offset = b"", 1
    while offset < len(stored):
        number = int.from_bytes(stored[offset + 1 : offset + 4])
        end_offset = offset + 4 + stored[offset]
        expanded += stored[offset + 4 : end_offset]
        if number == 1:
            expanded += address
        elif number > 1:
            query = "SELECT word FROM dictionary WHERE id = ?"
            expanded += database.execute(query, [number - 1]).fetchone()[0]
        offset = end_offset
    return expanded


def _expand_row(database: sqlite3.Connection, row: sqlite3.Row) -> dict[str, object]:
    address = bytes.fromhex(row["address"])
    return dict(row) | {
        column: expand_evidence(database, address, bytes.fromhex(row[column])).hex().upper()
        for column in ("quotes", "receipts")
    }


class SavedChunkWatcher:
    def __init__(self, context: HostContext, client: str, home: Path) -> None:
        self._context = context
        self._client = client
        self._database_file = home / CLIENT_DATABASE_NAME
        self._last_row_id = 0

    def reset(self) -> None:
        """Must follow the replacement of the home, whose row ids begin at 1 again."""
        self._last_row_id = 0

    @contextlib.contextmanager
    def watch_upload(self, upload: str) -> Iterator[None]:
        finished = threading.Event()

        def poll_database() -> None:
            while not finished.wait(POLL_INTERVAL_S):
                self._record_new_rows(upload)
            self._record_new_rows(upload)

        thread = self._context.recorder.start_thread(poll_database)
        try:
            yield
        finally:
            finished.set()
            thread.join()

    def _record_new_rows(self, upload: str) -> None:
        try:
            uri = f"{self._database_file.as_uri()}?mode=ro"
            with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
                database.row_factory = sqlite3.Row
                rows = database.execute(SAVED_CHUNKS_QUERY, [self._last_row_id]).fetchall()
                chunks = [
                    _expand_row(database, row)
                    for row in rows
                    if self._context.is_sampled_address(row["address"])
                ]
        except sqlite3.OperationalError:
            # The client is creating or recovering the database; the next poll gets these rows.
            return
        if rows:
            self._last_row_id = rows[-1]["rowid"]
            self._context.recorder.record_event(
                "saved",
                client=self._client,
                upload=upload,
                bytes=sum(row["size"] for row in rows),
                chunks=chunks,
            )
