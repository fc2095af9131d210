"""The preloaded library's clocks and waits, and the controller's steps."""

import os
import subprocess
import sys
import time

import pytest

from testbed.dilation import DilatedClock, compute_next_factor, create_environment

FACTOR = 4
WAIT_S = 0.2
MEASURING_SCRIPT = """
import select, threading, time
started = time.monotonic(), time.time()
print(flush=True)
{statement}
print(time.monotonic() - started[0], time.time() - started[1])
"""


def start_measurement(tools, state_file, factor, statement):
    environment = create_environment(tools, state_file, factor)
    clock = DilatedClock(state_file)
    clock.set_factor(factor)
    time.sleep(0.1)
    process = subprocess.Popen(
        [sys.executable, "-c", MEASURING_SCRIPT.format(statement=statement)],
        env=os.environ | environment,
        stdout=subprocess.PIPE,
    )
    return process, clock


@pytest.mark.parametrize(
    "wait",
    [
        "time.sleep({})",
        "threading.Event().wait({})",
        "select.epoll().poll({})",
        "select.poll().poll({}e3)",
    ],
)
def test_wait_lasts_its_dilated_duration(tools, tmp_path, wait):
    started = time.monotonic()
    process, _ = start_measurement(tools, tmp_path / "state", FACTOR, wait.format(WAIT_S))
    monotonic_s, wall_s = map(float, process.communicate()[0].split())
    real_s = time.monotonic() - started
    assert WAIT_S <= monotonic_s <= real_s / FACTOR
    assert wall_s == pytest.approx(monotonic_s, abs=0.05)


def test_wait_does_not_end_early_when_the_factor_rises(tools, tmp_path):
    process, clock = start_measurement(tools, tmp_path / "state", 1, "time.sleep(1)")
    process.stdout.readline()
    clock.set_factor(2)
    assert float(process.communicate()[0].split()[0]) >= 1


def test_factor_follows_the_load_gradually():
    assert 4 < compute_next_factor(4, busy_share=1) < 5
    assert 3.9 < compute_next_factor(4, busy_share=0) < 4
