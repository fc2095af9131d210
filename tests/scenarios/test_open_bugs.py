"""The scenarios whose last run failed. Each needs the machine's cores for itself.

Only the named checks may fail. Any other failure is a failure of the test.
"""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from harness.fault_test import assert_no_bug
from harness.programs import build_command, run_json_command

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]

SIMULATION_TIMEOUT_S = 4 * 3600

KNOWN_FAILED_CHECKS = {
    "overload --set parameters.relayed_nodes='off'": {"P5.endings", "P5.goodput"},
    "overload-churn": {"P5.goodput", "liveness.active"},
    "saturated-cores": {"liveness.active"},
    "slow-downlinks": {"P3.repair_120_s"},
    "slow-nodes-fail": {"liveness.active"},
}
KNOWN_VIOLATIONS = {
    "bandwidth-short-mixed --seed 2": "repair takes at most 1.5 times the bandwidth bound",
    "busiest-relays --seed 1741": "holds the undialable node 9724da26 at 11.0.31.1:7000",
    "overload-churn --seed 1": "the worst overloaded window has 80% of the peak goodput",
}


@pytest.mark.skipif(os.geteuid() != 0, reason="the test bed needs root")
@pytest.mark.parametrize("scenario", KNOWN_FAILED_CHECKS)
def test_scenario_passes_every_check(tmp_path, scenario):
    name, *options = scenario.split()
    path = Path(__file__).with_name(f"{name}.toml")
    subprocess.run([sys.executable, "-m", "testbed", "run", path, "--output", tmp_path, *options])
    subprocess.run([sys.executable, "-m", "checker", tmp_path])
    shutil.rmtree(tmp_path / "work/data")
    report = json.loads((tmp_path / "report.json").read_text())
    assert not report["invalid_reasons"]
    assert set(report["failed_checks"]) <= KNOWN_FAILED_CHECKS[scenario]
    assert_no_bug(report["failed_checks"], f"failed checks: {report['failed_checks']}")


@pytest.mark.parametrize("name", KNOWN_VIOLATIONS)
def test_simulation_has_no_violation(name):
    command = build_command("larkspur-sim", "run", *name.split(), "--log-level", "off")
    violations = run_json_command(command, timeout_s=SIMULATION_TIMEOUT_S).output["violations"]
    suffix = KNOWN_VIOLATIONS[name]
    assert [violation for violation in violations if not violation.endswith(suffix)] == []
    assert_no_bug(violations, f"violations: {violations}")
