"""Carries out one host's part of a plan. Hosts share only the plan and the start time."""

import contextlib
import json
import lzma
import os
import resource
import shutil
import sqlite3
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from threading import Thread

from testbed.administration import observe_report, run_until_success
from testbed.client import Client
from testbed.context import HostContext, Paths
from testbed.dilation import control_dilation
from testbed.firewall import Firewall
from testbed.holder_faults import HolderFaults
from testbed.host_network import configure_host_network
from testbed.identities import replace_ledger_key
from testbed.log_mirror import mirror_logs
from testbed.plan import HOLDERS, LEDGER, NETWORK, Action, ClientPlan, Plan
from testbed.product import LEDGER_DATABASE_NAME, LedgerCommands, NodeCommands
from testbed.recorder import Recorder
from testbed.sampler import Sampler
from testbed.scenario import EXPECTED_REPAIR_S
from testbed.service import Ledger, Node, Service
from testbed.shaper import Shaper
from testbed.system import run_program

SETUP_CONCURRENCY = 8
COPY_DELAY_S = 30
EVENT_FILE_NAME = "events.jsonl"
# At the nodes' priority, saturated cores would delay the faults, samples and progress timestamps.
RUNNER_NICE_VALUE = -15


@dataclass(frozen=True)
class HostOptions:
    index: int = 0
    start_time: float | None = None
    """The Unix time at which the timeline begins; None begins it when the setup is complete."""
    resume: bool = False
    """Restarts the nodes of a host that lost power, and continues its timeline."""


def initialize_ledger(plan: Plan, commands: LedgerCommands) -> None:
    bootstrap = [node.advertise for node in plan.nodes if node.is_bootstrap]
    commands.directory.parent.mkdir(parents=True, exist_ok=True)
    run_program(*commands.init(plan.ledger.listen, bootstrap, plan.scenario.parameters))
    replace_ledger_key(commands.directory, plan.ledger.secret_key)


def run_host(plan: Plan, paths: Paths, options: HostOptions) -> bool:
    """Needs the initialized ledger directory. Returns whether this host's part was valid."""
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    os.setpriority(os.PRIO_PROCESS, 0, RUNNER_NICE_VALUE)
    paths.output.mkdir(parents=True, exist_ok=True)
    event_file = paths.output / EVENT_FILE_NAME
    settings = plan.scenario.network
    with contextlib.ExitStack() as stack:
        recorder = stack.enter_context(contextlib.closing(Recorder(event_file)))
        stack.enter_context(mirror_logs(plan, options.index, event_file))
        shaper, processes = None, {}
        if plan.is_shaped:
            shaper = Shaper(paths.tools, settings, plan.scenario.seed)
            stack.callback(shaper.close)
        else:
            processes = stack.enter_context(configure_host_network(plan, options.index))
        firewall = Firewall(
            f"testbed_{options.index}", settings.nat_timeout_s, plan.is_shaped, plan.hosts
        )
        stack.callback(firewall.close)
        clock = None
        if plan.scenario.dilation:
            clock = stack.enter_context(control_dilation(plan.scenario))
        context = HostContext(plan, paths, recorder, firewall, shaper, processes, clock)
        runner = HostRunner(context, options)
        try:
            recorder.call_guarded(runner.run)
        finally:
            runner.stop_processes()
        if shaper:
            recorder.call_guarded(shaper.check_saturation)
            recorder.call_guarded(firewall.check_unbound_dials)
        recorder.record_event("host_finished")
    event_file.with_suffix(".jsonl.xz").write_bytes(lzma.compress(event_file.read_bytes()))
    event_file.unlink()
    return not recorder.aborted.is_set()


class HostRunner:
    def __init__(self, context: HostContext, options: HostOptions) -> None:
        self._context = context
        self._options = options
        self._plan = context.plan
        self._recorder = context.recorder
        self._services: dict[str, Service] = {}
        self._threads: list[Thread] = []
        self._actions: dict[str, list[Action]] = defaultdict(list)
        for action in self._plan.actions:
            self._actions[action.target].append(action)
        self._uploads = {u.name: u for client in self._plan.clients for u in client.uploads}

    def run(self) -> None:
        self._start_ledger()
        clients = self._set_up_clients(self._plan.clients)
        verifiers = self._set_up_clients(self._plan.verifiers)
        self._set_up_nodes()
        self._begin_timeline()
        sampler = Sampler(self._context, list(self._services.values()))
        self._run_timeline(clients, sampler)
        if self._recorder.aborted.is_set():
            return
        self._recorder.record_event("timeline_finished")
        end_s = self._recorder.get_elapsed_s()
        sampler.sample_status()
        sampler.sample_inventories()
        self._observe_pending_repairs(sampler)
        # Beside the reads, because the other hosts stop at a fixed time after the timeline.
        self._threads.append(self._recorder.start_thread(partial(_report_accounts, clients)))
        self._run_final_reads(verifiers, sampler)
        self._wait_for_other_hosts(sampler)
        if self._plan.scenario.stop_when_idle and self._plan.is_shaped:
            # The last copies of the last upload, or of a repair, may still be in transit.
            if not self._plan.scenario.faults:
                end_s = max((client.last_put_end_s for client in clients), default=end_s)
            self._recorder.aborted.wait(end_s + COPY_DELAY_S - self._recorder.get_elapsed_s())
            sampler.sample_inventories()
        sampler.sample_status()
        if LEDGER in self._services:
            self._report_ledger()

    def stop_processes(self) -> None:
        self._recorder.stopping.set()
        _join_threads(self._threads)
        self._recorder.record_event("teardown")
        # All are frozen first, so that no node starts to repair the loss of the others.
        for service in self._services.values():
            service.pause()
        for service in self._services.values():
            service.kill()

    def _list_operations(self, target: str) -> set[str]:
        return {action.operation for action in self._actions[target]}

    def _start_ledger(self) -> None:
        if self._plan.ledger.host == self._options.index:
            self._services[LEDGER] = Ledger(self._context, self._list_operations(LEDGER))
            self._services[LEDGER].start()
            shutil.copy(self._context.paths.network_file, self._context.paths.output)

    def _set_up_clients(self, plans: Sequence[ClientPlan]) -> list[Client]:
        clients = [Client(self._context, p) for p in plans if p.host == self._options.index]
        with ThreadPoolExecutor(SETUP_CONCURRENCY) as pool:
            list(pool.map(Client.set_up, clients))
        return clients

    def _set_up_nodes(self) -> None:
        plans = [node for node in self._plan.nodes if node.host == self._options.index]
        self._context.firewall.set_reachabilities({p.advertise: p.reachability for p in plans})
        if not plans:
            return
        paths = self._context.paths
        credentials_file = paths.output / "operator.json"
        if not self._options.resume:
            credentials_file.write_text(json.dumps(self._register_operator()))
        credentials = json.loads(credentials_file.read_text())
        commands = NodeCommands(paths.programs, paths.network_file, **credentials)
        for plan in plans:
            operations = self._list_operations(plan.name)
            self._services[plan.name] = Node(self._context, plan, operations, commands)

    def _register_operator(self) -> dict[str, object]:
        """Returns the payout account and the invitations that all nodes of this host use."""
        index, ledger = self._options.index, self._plan.ledger
        address = self._plan.hosts[index] if self._plan.hosts else ledger.listen.address
        operator = ClientPlan(f"operator.{index}", "operator", index, address, ledger.link)
        start_count = sum(action.operation == "start" for action in self._plan.actions)
        wipe_count = sum(action.operation == "wipe_disk" for action in self._plan.actions)
        invite = self._context.paths.ledger_commands.invite(1 + wipe_count, use_count=start_count)
        return {
            "invitations": run_until_success(self._recorder, invite)["tokens"],
            "payout_account": Client(self._context, operator).set_up(),
        }

    def _begin_timeline(self) -> None:
        self._recorder.start_time = self._options.start_time or time.time()
        self._recorder.record_event(
            "host_resumed" if self._options.resume else "host_ready",
            start_time=self._recorder.start_time,
            plan_sha256=self._plan.compute_digest(),
        )
        if self._options.resume:
            for name in self._services:
                self._restore_service(name)
        elif self._options.start_time and time.time() > self._options.start_time:
            self._recorder.record_event("host_late")

    def _restore_service(self, name: str) -> None:
        """Replays the settings from before the outage, and restarts the process if it was up."""
        now_s = self._recorder.get_elapsed_s()
        past = [action for action in self._actions[name] if action.at_s < now_s]
        actions = [action for action in past if action.operation.startswith("set_")]
        lifecycle = [a.operation for a in past if a.operation in ("start", "kill", "terminate")]
        if lifecycle[-1:] == ["start"]:
            actions += [Action(now_s, name, step, {}) for step in ("list_stored_chunks", "start")]
        self._actions[name] = actions + self._actions[name][len(past) :]

    def _run_timeline(self, clients: Sequence[Client], sampler: Sampler) -> None:
        scenario, recorder = self._plan.scenario, self._recorder
        targets: dict[str, object] = {NETWORK: self._context.firewall, **self._services}
        nodes = [service for service in self._services.values() if isinstance(service, Node)]
        targets[HOLDERS] = HolderFaults(self._context, nodes, self._apply_action)
        targets |= {client.plan.name: client for client in clients}
        work = [partial(self._apply_actions, name, target) for name, target in targets.items()]
        workers = [recorder.start_thread(function) for function in work]
        self._threads.append(recorder.start_thread(sampler.watch_processes))
        self._start_sampling(sampler.sample_status, scenario.sampling.status_interval_s)
        self._start_sampling(sampler.sample_inventories, scenario.sampling.inventory_interval_s)
        if scenario.wait_for_join:
            sampler.wait_for_join()
        work = [partial(c.run_workload, self._uploads, recorder.stopping.is_set) for c in clients]
        workers += [recorder.start_thread(function) for function in work]
        self._threads += workers
        if scenario.stop_when_idle and self._plan.is_shaped:
            for worker in workers:
                worker.join(max(0, scenario.duration_s - recorder.get_elapsed_s()))
        else:
            recorder.wait_until(scenario.duration_s)
        recorder.stopping.set()
        _join_threads(self._threads)

    def _start_sampling(self, take_sample: Callable[[], None], interval_s: float) -> None:
        def take_samples() -> None:
            while self._recorder.wait_until(self._get_next_sample_s(interval_s)):
                take_sample()

        self._threads.append(self._recorder.start_thread(take_samples))

    def _apply_actions(self, name: str, target: object) -> None:
        for action in self._actions[name]:
            if not self._recorder.wait_until(action.at_s):
                return
            self._apply_action(action, target)

    def _apply_action(self, action: Action, target: object) -> None:
        started = round(time.time(), 3)
        result = getattr(target, action.operation)(**action.arguments)
        self._recorder.record_event(
            "action",
            started=started,
            target=action.target,
            operation=action.operation,
            arguments=action.arguments,
            fault_index=action.fault_index,
            result=result or {},
        )

    def _observe_pending_repairs(self, sampler: Sampler) -> None:
        """Samples until each corrupted copy that was dropped is replaced, or its deadline is over.

        No plan can know when a node detects a corruption, so `duration_s` cannot allow for it.
        """
        scenario = self._plan.scenario
        interval_s = scenario.sampling.inventory_interval_s
        timeout_s = (scenario.expected_repair_s or EXPECTED_REPAIR_S) + interval_s
        while not self._plan.hosts and sampler.has_pending_repair(timeout_s):
            if self._recorder.aborted.wait(interval_s):
                return
            sampler.sample_status()
            sampler.sample_inventories()

    def _run_final_reads(self, verifiers: Sequence[Client], sampler: Sampler) -> None:
        deadline_s = self._recorder.get_elapsed_s() + self._plan.scenario.final_reads.timeout_s

        def is_expired() -> bool:
            return self._recorder.get_elapsed_s() > deadline_s or self._recorder.aborted.is_set()

        work = [partial(client.run_workload, self._uploads, is_expired) for client in verifiers]
        readers = [self._recorder.start_thread(function) for function in work]
        self._threads += readers
        scenario = self._plan.scenario
        if scenario.stop_when_idle and scenario.faults and self._plan.is_shaped:
            # The timeline may have ended before the deadline of the last repair.
            for reader in readers:
                reader.join(scenario.sampling.inventory_interval_s)
                while reader.is_alive():
                    sampler.sample_inventories()
                    reader.join(scenario.sampling.inventory_interval_s)
        _join_threads(self._threads)

    def _wait_for_other_hosts(self, sampler: Sampler) -> None:
        """Keeps the nodes and the ledger up for as long as another host's final reads may take."""
        if not (self._plan.hosts and self._services):
            return
        scenario, recorder = self._plan.scenario, self._recorder
        end_s = scenario.duration_s + scenario.final_reads.timeout_s
        interval_s = scenario.sampling.inventory_interval_s
        # The last round must end before the first host kills its nodes.
        while (round_s := self._get_next_sample_s(interval_s)) <= end_s - interval_s:
            if recorder.aborted.wait(round_s - recorder.get_elapsed_s()):
                return
            sampler.sample_status()
            sampler.sample_inventories()
        recorder.aborted.wait(max(0, end_s - recorder.get_elapsed_s()))

    def _get_next_sample_s(self, interval_s: float) -> float:
        return (max(0, self._recorder.get_elapsed_s()) // interval_s + 1) * interval_s

    def _report_ledger(self) -> None:
        paths = self._context.paths
        observation = observe_report(self._recorder, paths.ledger_commands.check())
        self._recorder.record_event("command", client=None, operation="ledger_check", **observation)
        if self._plan.scenario.sampling.copy_ledger:
            _copy_database(paths.ledger_directory / LEDGER_DATABASE_NAME, paths.output)


def _report_accounts(clients: Sequence[Client]) -> None:
    with ThreadPoolExecutor(SETUP_CONCURRENCY) as pool:
        list(pool.map(Client.report_account, (c for c in clients if c.plan.uploads)))


def _join_threads(threads: Sequence[Thread]) -> None:
    for thread in threads:
        thread.join()


def _copy_database(path: Path, directory: Path) -> None:
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("VACUUM INTO ?", [str(directory / path.name)])
