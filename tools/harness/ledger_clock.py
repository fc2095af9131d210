"""Runs a ledger whose wall clock a test can set, with libfaketime."""

import os
import time
from pathlib import Path
from unittest import mock

from harness.ledger import LedgerNetwork


def set_clock_offset(network: LedgerNetwork, offset: str) -> None:
    """`offset` has libfaketime's syntax, such as "+35d"."""
    temporary_path = network.directory / "clock-offset.new"
    temporary_path.write_text(offset + "\n")
    temporary_path.replace(network.directory / "clock-offset")
    time.sleep(2)


def start_ledger_with_clock(network: LedgerNetwork, *serve_arguments: object) -> None:
    set_clock_offset(network, "+0")
    environment = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(network.directory / "clock-offset"),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with mock.patch.dict(os.environ, environment):
        network.start_ledgers(*serve_arguments)
