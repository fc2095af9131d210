"""Copies that their holders cannot read for a while must not be attested as absent.

A node unlists the chunks of a segment that it cannot open within 10 s, and then denies them to the
ledger. The writer's version stays detached after the segments are readable again.
In the control, the segments stay readable.
"""

import os
import time
from pathlib import Path

import pytest

from harness import programs
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, log_message
from harness.store_faults import UNPRIVILEGED_LAUNCHER
from harness.team_network import TEAM, TEAM_NAME, Production, list_clip_paths

# Longer than the interval at which a node checks its segments.
OUTAGE_S = 25


@pytest.mark.slow
@pytest.mark.parametrize("writer_release", ["current", "0.4.0"])
def test_unreadable_segments_detach_no_version(stack, directory, monkeypatch, writer_release):
    production = Production(stack, directory, 5)
    network, owner = production.network, production.owner

    def run_as_writer(function, *arguments):
        with monkeypatch.context() as patch:
            if writer_release != "current":
                patch.setattr(programs, "PROGRAM_DIRECTORY", Path(os.environ["RELEASE_0_4_BIN"]))
            return function(*arguments)

    writer = run_as_writer(network.create_client, "writer")
    account = run_as_writer(writer.get_account)
    owner.run_command("team", "add", TEAM_NAME, account, "--role", "writer")
    run_as_writer(writer.run_command, "team", "join", production.account)
    run_as_writer(production.add_card, writer, "A001", "Film")
    list_clip_paths(owner)
    # A start begins a new segment.
    for node in network.nodes:
        node.stop()
        node.command[:0] = UNPRIVILEGED_LAUNCHER
        node.start()
        network.wait_for_nodes()
    earlier_paths = set(directory.glob("node*/chunks/*.segment"))
    time.sleep(20)
    run_as_writer(production.add_card, writer, "B001", "Film", "--verify")
    paths = set(directory.glob("node*/chunks/*.segment")) - earlier_paths
    chunk_counts = [len(network.list_chunks(index)) for index in range(5)]

    for path in () if IS_CONTROL else paths:
        path.chmod(0)
    time.sleep(OUTAGE_S)
    log_message(chunk_counts, [len(network.list_chunks(index)) for index in range(5)])
    outcome = owner.try_command("ls", "Film", *TEAM, "--retry-for", "60s")
    log_message(describe_outcome(outcome), outcome.stderr)
    for path in paths:
        path.chmod(0o600)
    time.sleep(OUTAGE_S)
    log_message([len(network.list_chunks(index)) for index in range(5)])

    clip_paths = list_clip_paths(owner)
    assert_no_bug("Film/B001/B001.mov" not in clip_paths, f"find lists {clip_paths}")
