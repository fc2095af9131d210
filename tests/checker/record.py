"""Reads a run directory, whose format docs/testing/testbed.md defines."""

import json
import math
import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise, zip_longest
from pathlib import Path
from typing import Any

from checker.placement import Layout
from testbed.plan import is_in_sample

FORMAT_VERSION = 4
MIB = 1 << 20

Json = dict[str, Any]


class RecordError(Exception):
    """The run directory cannot be judged."""


@dataclass(frozen=True)
class Parameters:
    network_id: bytes
    ledger_key: bytes
    group_size: int
    standby_count: int
    position_count: int
    layout: Layout
    price_floor: int
    price_ceiling: int
    failure_domain: str
    allows_relayed_nodes: bool = False
    extra_standby_count: int = 0

    @property
    def majority(self) -> int:
        return self.group_size // 2 + 1

    @property
    def copy_count(self) -> int:
        return self.group_size + self.standby_count + self.extra_standby_count


class Record:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.summary: Json = json.loads((directory / "run.json").read_text())
        if (version := self.summary["version"]) != FORMAT_VERSION:
            raise RecordError(f"run.json has version {version}, expected {FORMAT_VERSION}")
        self.plan: Json = json.loads((directory / "plan.json").read_text())
        self.parameters = _read_parameters(directory / "network.json")
        self.sampling: Json = self.plan["scenario"]["sampling"]
        self.clients: dict[str, Json] = {client["name"]: client for client in self.plan["clients"]}
        self._events: dict[str, list[Json]] = defaultdict(list)
        with (directory / "events.jsonl").open() as file:
            for line in file:
                event = json.loads(line)
                self._events[event["kind"]].append(event)
        self._actions: dict[str, list[Json]] = defaultdict(list)
        for action in self._events["action"]:
            self._actions[action["target"]].append(action)
        if not self._events["timeline_finished"]:
            raise RecordError(f"the timeline did not finish: {self.summary['invalid_reasons']}")
        self.timeline_end_s: float = min(e["t"] for e in self._events["timeline_finished"])

    def get_events(self, kind: str) -> list[Json]:
        return self._events[kind]

    def list_commands(self, *operations: str) -> list[Json]:
        return [event for event in self._events["command"] if event["operation"] in operations]

    def is_sampled_address(self, address: str) -> bool:
        return is_in_sample(address, self.sampling["address_fraction"])

    def measure_running_s(self, command: Json, begin_s: float, end_s: float) -> float:
        """Returns the length of an interval of the command, without the time it was paused."""
        actions = self._actions[command["client"]]
        pauses_s = (action["started"] for action in actions if action["operation"] == "pause")
        resumptions_s = (action["t"] for action in actions if action["operation"] == "resume")
        paused_s = sum(
            max(0, min(end_s, resumption_s) - max(begin_s, pause_s))
            for pause_s, resumption_s in zip_longest(pauses_s, resumptions_s, fillvalue=math.inf)
            if command["started"] <= pause_s
        )
        return float(end_s - begin_s - paused_s)

    def measure_longest_gap_s(self, command: Json, times_s: Iterable[float]) -> float:
        """Returns the longest running time of the command without one of `times_s`."""
        begin_s, end_s = command["started"], get_end_s(command)
        bounds_s = sorted([begin_s, end_s, *(t for t in times_s if begin_s < t < end_s)])
        return max(self.measure_running_s(command, *gap) for gap in pairwise(bounds_s))


def get_end_s(command: Json) -> float:
    return float(command["started"] + command["elapsed_s"])


def get_error_code(command: Json) -> str | None:
    """`cat` has no JSON output, so its code is taken from the final error line."""
    if command["operation"] != "cat":
        error: Json = (command["stdout"] or {}).get("error", {})
        return error.get("code")
    match = re.match(r"error \((\w+)\)", "".join(command["stderr_tail"][-1:]))
    return match[1] if match else None


def describe_command(command: Json) -> str:
    ending = command["killed_by"] or f"status {command['exit_status']}"
    return (
        f"{command['client']} {command['operation']} {command.get('upload', '')} from "
        f"{command['started']:.0f} s to {get_end_s(command):.0f} s, {ending}, "
        f"{command['stderr_tail'][-1:]}"
    )


def _read_parameters(path: Path) -> Parameters:
    network = json.loads(path.read_text())
    names = ("group_size", "standby_count", "position_count", "price_floor", "price_ceiling")
    if (failure_domain := network["parameters"]["failure_domain"]) not in ("node", "subnet"):
        raise RecordError(f"failure_domain is {failure_domain!r}, expected 'node' or 'subnet'")
    return Parameters(
        network_id=bytes.fromhex(network["network_id"]),
        ledger_key=bytes.fromhex(network["ledger"]["public_key"]),
        failure_domain=failure_domain,
        allows_relayed_nodes=network["parameters"].get("relayed_nodes") == "on",
        layout=Layout(
            network["parameters"].get("section_depth", 0), network["parameters"].get("slot_count")
        ),
        extra_standby_count=network["parameters"].get("extra_standby_count", 0),
        **{name: network["parameters"][name] for name in names},
    )
