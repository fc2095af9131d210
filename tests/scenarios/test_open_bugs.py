"""The scenarios that are known to break a promise. Each needs the machine's cores for itself."""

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


@pytest.mark.skipif(os.geteuid() != 0, reason="the test bed needs root")
@pytest.mark.parametrize(
    "scenario",
    [
        "absent-holders",
        "disk-faults",
        "forwarder-failures",
        "overload --set parameters.relayed_nodes='off'",
        "overload-churn",
        "partitions",
        "resumed-uploads",
        "slow-downlinks",
    ],
)
def test_scenario_passes_every_check(tmp_path, scenario):
    name, *options = scenario.split()
    path = Path(__file__).with_name(f"{name}.toml")
    subprocess.run([sys.executable, "-m", "testbed", "run", path, "--output", tmp_path, *options])
    subprocess.run([sys.executable, "-m", "checker", tmp_path])
    shutil.rmtree(tmp_path / "work/data")
    report = json.loads((tmp_path / "report.json").read_text())
    assert not report["invalid_reasons"]
    assert_no_bug(report["failed_checks"], f"failed checks: {report['failed_checks']}")


@pytest.mark.parametrize(
    ("name", "seed"),
    [
        ("bandwidth-short-mixed", 1),
        ("fast-start", 1),
        ("overload-churn", 1),
    ],
)
def test_simulation_has_no_violation(name, seed):
    command = build_command("larkspur-sim", "run", name, "--seed", seed, "--log-level", "off")
    violations = run_json_command(command, timeout_s=SIMULATION_TIMEOUT_S).output["violations"]
    assert_no_bug(violations, f"violations: {violations}")
