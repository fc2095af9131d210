"""Runs each fault test in a pytest process of its own, inside private namespaces.

The end of that process ends all processes, mounts and firewall rules of the test.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.administration import erase_log, restore_in_place

DIRECTORY_VARIABLE = "LARKSPUR_TEST_DIRECTORY"
REPORT_FILE_NAME = "reports.jsonl"
TEST_TIMEOUT_S = 1500
LAUNCHER = [
    *("timeout", "--foreground", "--signal=KILL", str(TEST_TIMEOUT_S)),
    *("unshare", "--net", "--mount", "--uts", "--ipc", "--pid", "--mount-proc", "--kill-child"),
    # The shell is process 1, and reaps the daemons that a devnet orphans.
    *("sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh"),
]
IS_ISOLATED = DIRECTORY_VARIABLE in os.environ


@pytest.fixture
def directory():
    """An empty directory that other users, such as PostgreSQL's, can enter."""
    path = Path(os.environ[DIRECTORY_VARIABLE], "data")
    path.mkdir()
    return path


@pytest.fixture
def stack():
    with ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture(params=["intact_log", "lost_log"])
def restore_ledger(request):
    """Restores a backup. Only without the log does that need the nodes' proofs and `reconcile`."""

    def restore_backup(network, backup, *serve_arguments):
        if request.param == "lost_log":
            erase_log(network)
        restore_in_place(network, backup, *serve_arguments)

    return restore_backup


def pytest_runtest_setup():
    if not IS_ISOLATED:
        pytest.skip("creating namespaces needs root")
    # A background job ignores SIGINT, and the programs under test would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if IS_ISOLATED:
        data = item.config.hook.pytest_report_to_serializable(config=item.config, report=report)
        with Path(os.environ[DIRECTORY_VARIABLE], REPORT_FILE_NAME).open("a") as file:
            print(json.dumps(data), file=file)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item):
    if IS_ISOLATED or os.geteuid() != 0 or not item.path.is_relative_to(Path(__file__).parent):
        return None
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    for report in run_isolated_test(item):
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True


def run_isolated_test(item):
    """Returns the reports of the test's phases."""
    config = item.config
    environment = {key: value for key, value in os.environ.items() if "proxy" not in key.lower()}
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        Path(name).chmod(0o755)
        (report_file := Path(name, REPORT_FILE_NAME)).touch()
        options = ["-q", "--capture=tee-sys", "-p", "no:cacheprovider"]
        options += ["--runxfail"] if config.option.runxfail else []
        process = subprocess.run(
            [*LAUNCHER, sys.executable, "-m", "pytest", *options, item.nodeid],
            cwd=config.rootpath,
            env=environment | {DIRECTORY_VARIABLE: name, "TMPDIR": name},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
        )
        reports = [
            config.hook.pytest_report_from_serializable(config=config, data=json.loads(line))
            for line in report_file.read_text().splitlines()
        ]
    if not reports or reports[-1].when != "teardown":
        message = f"the test's process ended with status {process.returncode}:\n{process.stdout}"
        return [pytest.TestReport(item.nodeid, item.location, {}, "failed", message, "call")]
    for report in reports:
        # JSON turns the tuple that locates a skip into a list.
        if isinstance(report.longrepr, list):
            report.longrepr = tuple(report.longrepr)
    return reports
