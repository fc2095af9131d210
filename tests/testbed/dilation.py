"""Time dilation: slows all clocks of a run by the factor that keeps its cores from saturating.

The library in dilation_hooks/ is preloaded into the runner, and so into every process of the run.
Only the controller, which is this module as a program, keeps the real time.
"""

import contextlib
import mmap
import os
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from testbed.errors import RunError
from testbed.scenario import Scenario
from testbed.shaper import configure_route
from testbed.system import add_nice_prefix, read_cpu_ticks

FILE_VARIABLE = "TESTBED_DILATION_FILE"
HEADER = struct.Struct("B7xd")
SEGMENT = struct.Struct("qqd")
SEGMENT_COUNT = 256
SWITCH_DELAY_NS = 30_000_000
"""A segment is published before it starts, so that no process sees its clock go back."""
CONTROL_INTERVAL_S = 0.1
TARGET_BUSY_SHARE = 0.88
MIN_STEP, MAX_STEP = 0.976, 1.15
"""The kernel's estimates of round trips follow only a gradual change. See also kFactorDecayTime."""
MIN_RTO_S = 0.2
RTO_TOLERANCE = 0.2


class DilatedClock:
    """The state file of the library. One process at a time may change it."""

    def __init__(self, path: Path) -> None:
        with path.open("r+b") as file:
            self._state = mmap.mmap(file.fileno(), 0)

    @property
    def factor(self) -> float:
        return self._read_last_segment()[2]

    @property
    def lag_s(self) -> float:
        """How far the dilated clocks were behind at the last change of the factor."""
        return self._read_last_segment()[1] / 1e9

    def set_factor(self, factor: float) -> None:
        """The caller must have the real time."""
        start_ns, lag_ns, old_factor = self._read_last_segment()
        switch_ns = time.monotonic_ns() + SWITCH_DELAY_NS
        lag_ns += int((switch_ns - start_ns) * (1 - 1 / old_factor))
        index = (self._state[0] + 1) % SEGMENT_COUNT
        SEGMENT.pack_into(self._state, _get_segment_offset(index), switch_ns, lag_ns, factor)
        self._state[0] = index

    def _read_last_segment(self) -> tuple[int, int, float]:
        start_ns, lag_ns, factor = SEGMENT.unpack_from(
            self._state, _get_segment_offset(self._state[0])
        )
        return start_ns, lag_ns, factor


def _get_segment_offset(index: int) -> int:
    return HEADER.size + SEGMENT.size * index


def create_environment(tools: Path, state_file: Path, max_factor: float) -> dict[str, str]:
    """Creates `state_file` with a factor of 1, and returns the variables of a dilated process."""
    # The dynamic linker would ignore a missing library.
    library = (tools / "libtestbed-dilation.so").resolve(strict=True)
    state_file.parent.mkdir(parents=True, exist_ok=True)
    state_file.write_bytes(HEADER.pack(0, max_factor) + SEGMENT_COUNT * SEGMENT.pack(0, 0, 1))
    return {"LD_PRELOAD": str(library), FILE_VARIABLE: str(state_file)}


@contextlib.contextmanager
def control_dilation(scenario: Scenario) -> Iterator[DilatedClock]:
    """The caller must run with the variables of `create_environment`, and have a shaper."""
    assert scenario.dilation
    limits = (scenario.dilation.min_factor, scenario.dilation.max_factor)
    command = [sys.executable, "-m", __name__, scenario.network.congestion_control]
    command = add_nice_prefix([*command, *map(str, limits)], -20)
    with subprocess.Popen(command, env=os.environ | {"LD_PRELOAD": ""}) as controller:
        try:
            yield DilatedClock(Path(os.environ[FILE_VARIABLE]))
            if controller.poll() is not None:
                raise RunError(f"the dilation controller exited with status {controller.poll()}")
        finally:
            controller.kill()


def compute_next_factor(factor: float, busy_share: float) -> float:
    return factor * min(max(busy_share / TARGET_BUSY_SHARE, MIN_STEP), MAX_STEP)


def run_controller(congestion_control: str, min_factor: float, max_factor: float) -> None:
    clock = DilatedClock(Path(os.environ[FILE_VARIABLE]))
    ticks, rto_factor = read_cpu_ticks(), 1.0
    while True:
        time.sleep(CONTROL_INTERVAL_S)
        old_ticks, ticks = ticks, read_cpu_ticks()
        idle_count, total_count = (ticks[key] - old_ticks[key] for key in ("idle", "total"))
        factor = compute_next_factor(clock.factor, 1 - idle_count / max(total_count, 1))
        factor = min(max(factor, min_factor), max_factor)
        clock.set_factor(factor)
        if abs(factor / rto_factor - 1) > RTO_TOLERANCE or factor == min_factor != rto_factor:
            rto_factor = factor
            configure_route(congestion_control, MIN_RTO_S * factor)


if __name__ == "__main__":
    run_controller(sys.argv[1], float(sys.argv[2]), float(sys.argv[3]))
