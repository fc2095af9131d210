"""The command line: `python3 -m testbed --help`."""

import argparse
import os
import shutil
import signal
import sys
from pathlib import Path

from testbed.context import Paths
from testbed.dilation import create_environment
from testbed.errors import RunError, ScenarioError
from testbed.host import HostOptions, initialize_ledger, run_host
from testbed.merge import merge_outputs
from testbed.namespace import enter_private_namespaces
from testbed.placement import Hosts
from testbed.plan import Plan
from testbed.planner import create_plan, scale_nodes
from testbed.product import LedgerCommands
from testbed.scenario import load_scenario

STORE_MARGIN = 1.5
"""Sections differ in size, and repair adds the chunks of failed nodes."""


def print_plan(arguments: argparse.Namespace) -> int:
    print(_load_plan(arguments).format_json())
    return 0


def run_locally(arguments: argparse.Namespace) -> int:
    plan = _load_plan(arguments)
    run_directory = arguments.output
    paths = Paths(
        arguments.programs, arguments.tools, run_directory / "work", run_directory / "host"
    )

    def prepare_run() -> dict[str, str]:
        _require_empty_directory(run_directory)
        if not (dilation := plan.scenario.dilation):
            return {}
        return create_environment(paths.tools, paths.work / "dilation", dilation.max_factor)

    enter_private_namespaces(prepare_run)
    initialize_ledger(plan, paths.ledger_commands)
    run_host(plan, paths, HostOptions())
    return _report_validity(merge_outputs(plan, [paths.output], run_directory), run_directory)


def prepare_ledger(arguments: argparse.Namespace) -> int:
    _require_empty_directory(arguments.output)
    initialize_ledger(_load_plan(arguments), LedgerCommands(arguments.programs, arguments.output))
    return 0


def run_one_host(arguments: argparse.Namespace) -> int:
    plan = _load_plan(arguments)
    if not 0 <= arguments.index < len(plan.hosts):
        raise ScenarioError(f"--index {arguments.index} is outside the {len(plan.hosts)} hosts")
    paths = Paths(arguments.programs, arguments.tools, arguments.work, arguments.output)
    if arguments.resume and arguments.index in {plan.ledger.host, *(c.host for c in plan.clients)}:
        raise ScenarioError(f"--resume: host {arguments.index} has the ledger or clients")
    if not arguments.resume:
        _require_empty_directory(paths.work)
        _require_empty_directory(paths.output)
        _require_free_space(paths.work, STORE_MARGIN * plan.estimate_store_bytes(arguments.index))
        shutil.copytree(arguments.ledger, paths.ledger_directory)
        # The network file must survive a power loss of this host.
        os.sync()
    options = HostOptions(arguments.index, arguments.start_time, arguments.resume)
    return 0 if run_host(plan, paths, options) else 1


def merge_hosts(arguments: argparse.Namespace) -> int:
    plan = _load_plan(arguments)
    outputs = [Path(arguments.inputs.format(index=index)) for index in range(len(plan.hosts))]
    return _report_validity(merge_outputs(plan, outputs, arguments.output), arguments.output)


def _load_plan(arguments: argparse.Namespace) -> Plan:
    scenario = load_scenario(arguments.scenario, arguments.set)
    if arguments.node_count:
        scenario = scale_nodes(scenario, arguments.node_count)
    if "hosts" not in arguments:
        return create_plan(scenario, Hosts())
    if scenario.dilation:
        raise ScenarioError("dilation needs a run on one machine")
    addresses = tuple(arguments.hosts.read_text().split())
    return create_plan(scenario, Hosts(addresses, arguments.client_host_count))


def _require_empty_directory(path: Path) -> None:
    if path.exists() and any(path.iterdir()):
        raise ScenarioError(f"directory {path} is not empty")


def _require_free_space(directory: Path, byte_count: float) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    if (free_bytes := shutil.disk_usage(directory).free) < byte_count:
        raise ScenarioError(
            f"--work {directory} has {free_bytes / 1e9:.1f} GB free, but the stores of this host"
            f" need {byte_count / 1e9:.1f} GB"
        )


def _report_validity(invalid_reasons: list[str], run_directory: Path) -> int:
    for reason in invalid_reasons:
        print(f"invalid run: {reason}", file=sys.stderr)
    print(f"recorded in {run_directory}")
    return 1 if invalid_reasons else 0


def _resolve_path(text: str) -> Path:
    return Path(text).resolve()


def _create_parser() -> argparse.ArgumentParser:
    scenario, hosts, programs, output = (argparse.ArgumentParser(add_help=False) for _ in range(4))
    scenario.add_argument("scenario", type=Path, help="a scenario file")
    scenario.add_argument("--set", action="append", default=[], help="an override, as 'seed=7'")
    scenario.add_argument("--node-count", type=int, help="scales the node classes to this total")
    hosts.add_argument("--hosts", type=Path, required=True, help="a file of IPv4 addresses")
    hosts.add_argument("--client-host-count", type=int, default=0, help="hosts for clients alone")
    for name, directory in (("programs", "bin"), ("tools", "testbed")):
        default = os.environ.get(f"TESTBED_{name.upper()}", f"build/release/{directory}")
        programs.add_argument(f"--{name}", type=_resolve_path, default=default, help=default)
    output.add_argument("--output", type=_resolve_path, required=True, help="a new directory")

    parser = argparse.ArgumentParser(prog="testbed", description="See docs/testing/testbed.md.")
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, function, parents, summary in (
        ("plan", print_plan, [scenario], "print the plan for one machine"),
        (
            "run",
            run_locally,
            [scenario, programs, output],
            "run a scenario on this machine, as root",
        ),
        (
            "prepare",
            prepare_ledger,
            [scenario, hosts, programs, output],
            "create the ledger's directory",
        ),
        (
            "host",
            run_one_host,
            [scenario, hosts, programs, output],
            "run one of many hosts, as root",
        ),
        ("merge", merge_hosts, [scenario, hosts, output], "combine the hosts' outputs"),
    ):
        commands[name] = subparsers.add_parser(name, parents=parents, help=summary)
        commands[name].set_defaults(function=function)
    host = commands["host"]
    host.add_argument("--index", type=int, required=True, help="this host's index in --hosts")
    host.add_argument("--start-time", type=float, required=True, help="the common Unix time")
    host.add_argument("--ledger", type=Path, required=True, help="the output of 'prepare'")
    host.add_argument("--work", type=_resolve_path, required=True, help="for the processes' data")
    host.add_argument("--resume", action="store_true", help="continue after a power loss")
    commands["merge"].add_argument("--inputs", required=True, help="a path that contains {index}")
    return parser


def main() -> int:
    arguments = _create_parser().parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        return int(arguments.function(arguments))
    except (ScenarioError, RunError, OSError) as error:
        print(f"testbed: {error}", file=sys.stderr)
        return 1 if isinstance(error, RunError) else 2


if __name__ == "__main__":
    sys.exit(main())
