"""One client's workload, with a script in place of the ledger's program."""

import contextlib
from dataclasses import replace

from testbed import administration
from testbed.client import Client
from testbed.context import HostContext, Paths
from testbed.recorder import Recorder
from testbed.tests.test_planner import plan_scenario

LEDGER_THAT_FAILS_TWICE = """#!/bin/sh
echo "$1" >>"$0.log"
[ "$(wc -l <"$0.log")" -gt 2 ]
"""


def test_deposit_is_retried_until_the_first_upload(tmp_path, monkeypatch):
    monkeypatch.setattr(administration, "RETRY_TIMEOUT_S", 0)
    monkeypatch.setattr(administration, "RETRY_DELAY_S", 0)
    program = tmp_path / "larkspur-ledger"
    program.write_text(LEDGER_THAT_FAILS_TWICE)
    program.chmod(0o700)
    plan, paths = plan_scenario("crashes"), Paths(tmp_path, tmp_path, tmp_path, tmp_path)
    with contextlib.closing(Recorder(tmp_path / "events.jsonl")) as recorder:
        context = HostContext(plan, paths, recorder, None, None, {})
        Client(context, replace(plan.clients[0], uploads=())).run_workload({}, lambda: False)
    assert program.with_suffix(".log").read_text().split() == ["deposit"] * 3
