"""A long-running product process, and the operations that a plan applies to it."""

import http.client
import json
import os
import signal
import subprocess
import threading
from collections.abc import Collection
from dataclasses import replace
from random import Random
from typing import Any

from testbed.administration import run_until_success
from testbed.context import HostContext
from testbed.disk import Disk
from testbed.identities import create_identity_file
from testbed.plan import ID_PREFIX_LENGTH, LEDGER, Endpoint, Link, NodePlan
from testbed.process import PausableProcess
from testbed.product import EVICTION_PATTERN, Command, NodeCommands, format_rate_limits
from testbed.scenario import Reachability
from testbed.segments import list_intact_records
from testbed.system import read_process_usage

TERMINATION_TIMEOUT_S = 30
HTTP_TIMEOUT_S = 3
LOG_TAIL_LENGTH = 2000
# Every joiner asks a bootstrap node, which in a real network does not share a core with 49 others.
BOOTSTRAP_NICE_VALUE = -10


class Service:
    """One thread applies the operations; the dictionary that one returns is recorded."""

    def __init__(self, context: HostContext, name: str, operations: Collection[str]) -> None:
        """`operations` are those planned for it: a library is preloaded only if one needs it."""
        work = context.paths.work
        self.name = name
        self.is_paused = False
        self.start_count = 0
        self.corrupted_addresses: set[str] = set()
        self._context = context
        self._nice_value = 0
        self._operations = operations
        self._disk = Disk(work / "data" / name, work / "faults" / name, context.paths.tools)
        self._clock_file = work / "faults" / name / "clock"
        self._backup_directory = work / "faults" / name / "backup"
        self._log_file = work / "logs" / f"{name}.log"
        self._log_file.parent.mkdir(exist_ok=True)
        self._log_file.touch()
        self._process: PausableProcess | None = None
        self._lock = threading.RLock()
        self.set_clock(0)

    @property
    def is_running(self) -> bool:
        return self._process is not None

    @property
    def can_answer(self) -> bool:
        return self.is_running and not self.is_paused

    def build_command(self) -> Command:
        raise NotImplementedError

    def start(self) -> dict[str, Any]:
        with self._log_file.open("ab") as log:
            self._process = process = PausableProcess(
                self.build_command(),
                self._nice_value,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | self._get_fault_environment(),
                group=self._context.get_group_id(self.name),
            )
        self.is_paused = False
        self.start_count += 1
        return {"pid": process.pid}

    def kill(self) -> dict[str, Any]:
        return self._stop_process(signal.SIGKILL)

    def terminate(self) -> dict[str, Any]:
        return self._stop_process(signal.SIGTERM)

    def pause(self) -> None:
        self.is_paused = True
        if process := self._process:
            process.pause()

    def resume(self) -> None:
        if process := self._process:
            process.resume()
        self.is_paused = False

    def set_disk(self, **faults: Any) -> None:
        self._disk.set_faults(**faults)

    def set_clock(self, offset_s: int) -> None:
        temporary_file = self._clock_file.with_suffix(".new")
        temporary_file.write_text(f"{offset_s:+d}\n")
        temporary_file.replace(self._clock_file)

    def drop_unsynced_writes(self, keep_snapshot: bool) -> dict[str, Any]:
        result: dict[str, Any] = {"reverted_write_count": self._disk.drop_unsynced_writes()}
        return result | self._take_snapshot() if keep_snapshot else result

    def _take_snapshot(self) -> dict[str, Any]:
        """Keeps the disk as a power loss left it, since repair soon hides what was lost."""
        snapshot = f"snapshots/{self.name}-{self._context.recorder.get_elapsed_s():.0f}"
        self._disk.copy_to(self._context.paths.work / snapshot)
        return {"snapshot": snapshot}

    def list_stored_chunks(self) -> dict[str, Any]:
        """Stands in for a snapshot where the checker cannot reach the host's files."""
        addresses = {record.address for record in list_intact_records(self._disk.directory)}
        return {"chunks": sorted(filter(self._context.is_sampled_address, addresses))}

    def back_up_disk(self) -> None:
        self.pause()
        self._disk.copy_to(self._backup_directory)
        self.resume()

    def restore_disk(self) -> None:
        self._disk.replace_with(self._backup_directory)

    def wipe_disk(self, keep_identity: bool) -> None:
        self._disk.wipe(keep_identity)

    def corrupt_replicas(self, count: int, seed: int) -> dict[str, Any]:
        corruptions = self._disk.corrupt_segments(count, Random(seed))
        for corruption in corruptions:
            self.corrupted_addresses.update(filter(None, corruption["addresses"]))
        return {"corruptions": corruptions}

    def read_usage(self) -> dict[str, float]:
        process = self._process
        return read_process_usage(process.pid) if process else {}

    def detect_unplanned_exit(self) -> None:
        with self._lock:
            if self._process and (exit_status := self._process.poll()) is not None:
                self._process = None
                log_tail = self._log_file.read_text(errors="replace")[-LOG_TAIL_LENGTH:]
                self._context.recorder.record_event(
                    "unplanned_exit", target=self.name, exit_status=exit_status, log_tail=log_tail
                )

    def _stop_process(self, signal_number: int) -> dict[str, Any]:
        with self._lock:
            self.detect_unplanned_exit()
            usage = self.read_usage()
            process, self._process = self._process, None
        if not process:
            return {}
        process.send_signal(signal_number)
        try:
            process.wait(TERMINATION_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.kill()
        return {"exit_status": process.wait(), **usage}

    def _get_fault_environment(self) -> dict[str, str]:
        environment = self._disk.get_environment() if "set_disk" in self._operations else {}
        if "set_clock" in self._operations:
            library = (self._context.paths.tools / "libfaketime.so").resolve(strict=True)
            environment |= {
                "LD_PRELOAD": f"{environment.get('LD_PRELOAD', '')} {library}",
                "FAKETIME_TIMESTAMP_FILE": str(self._clock_file),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                "FAKETIME_DISABLE_SHM": "1",
                "NO_FAKE_STAT": "1",
            }
        return environment


class Ledger(Service):
    def __init__(self, context: HostContext, operations: Collection[str]) -> None:
        super().__init__(context, LEDGER, operations)
        context.set_link(context.plan.ledger.listen.address, context.plan.ledger.link)

    def build_command(self) -> Command:
        plan = self._context.plan
        names = {node_class.name for node_class in plan.scenario.nodes if node_class.is_log_replica}
        replicas = [node.advertise for node in plan.nodes if node.class_name in names]
        return self._context.paths.ledger_commands.serve(plan.ledger.listen, replicas)


class Node(Service):
    def __init__(
        self,
        context: HostContext,
        plan: NodePlan,
        operations: Collection[str],
        commands: NodeCommands,
    ) -> None:
        super().__init__(context, plan.name, operations)
        self.plan = plan
        self._commands = commands
        self._nice_value = BOOTSTRAP_NICE_VALUE if plan.is_bootstrap else 0
        self._identity_index = 0
        self._log_offset = self._log_file.stat().st_size
        self._limit_options: Command = []
        context.set_link(plan.listen.address, plan.link)

    def build_command(self) -> Command:
        command = self._commands.serve(self.plan, self._disk.directory, self._identity_index)
        return command + self._limit_options

    def wipe_disk(self, keep_identity: bool) -> None:
        super().wipe_disk(keep_identity)
        if not keep_identity:
            self._identity_index += 1

    def start(self, **rate_limits: float) -> dict[str, Any]:
        """The node keeps its upload and download limit in later starts."""
        if rate_limits:
            self._limit_options = format_rate_limits(**rate_limits)
        create_identity_file(
            self._disk.directory,
            self._commands.network_file,
            self.plan.secret_key,
            self._identity_index,
        )
        return super().start()

    def kill(self, is_silent: bool = False) -> dict[str, Any]:
        if is_silent:
            self._context.firewall.silence_address(self.plan.listen.address)
        return super().kill()

    def fetch_json(self, path: str) -> Any:
        connection = http.client.HTTPConnection("127.0.0.1", self.plan.status_port, HTTP_TIMEOUT_S)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            if response.status != http.HTTPStatus.OK:
                raise http.client.HTTPException(f"GET {path}: status {response.status}")
            return json.load(response)
        finally:
            connection.close()

    def list_chunks(self) -> set[str]:
        """Returns the sampled addresses that the node lists."""
        addresses: set[str] = set()
        query = ""
        while page := self.fetch_json(f"/chunks{query}")["addresses"]:
            addresses.update(filter(self._context.is_sampled_address, page))
            if not self._context.is_sampled_address(page[-1]):
                break
            query = f"?after={page[-1]}"
        return addresses

    def read_new_evictions(self) -> list[tuple[str, str]]:
        """Returns the subject's id prefix and the reason of each one logged since the last call."""
        with self._log_file.open("rb") as log:
            log.seek(self._log_offset)
            complete_lines = log.read().rpartition(b"\n")[0]
        self._log_offset += len(complete_lines)
        return [
            (node_id[:ID_PREFIX_LENGTH].decode(), reason.decode())
            for node_id, reason in EVICTION_PATTERN.findall(complete_lines)
        ]

    def revoke(self) -> None:
        """The node loses its path to the ledger first, so it cannot learn of that there."""
        self._context.firewall.block_ledger(self.plan.listen.address)
        node_id = self.fetch_json("/status?omit=positions")["node_id"]
        command = self._context.paths.ledger_commands.revoke_node(node_id)
        run_until_success(self._context.recorder, command)

    def set_link(self, **link: Any) -> None:
        self.plan = replace(self.plan, link=Link(**link))
        self._context.set_link(self.plan.listen.address, self.plan.link)

    def set_reachability(self, reachability: Reachability) -> None:
        self.plan = replace(self.plan, reachability=reachability)
        self._context.firewall.set_reachabilities({self.plan.advertise: reachability})

    def set_endpoint(self, address: str, port: int) -> None:
        """The new endpoint is dialable, and packets to the old one get no answer."""
        endpoint = Endpoint(address, port)
        self._context.firewall.set_reachabilities({self.plan.advertise: "drop"})
        self.plan = replace(self.plan, listen=endpoint, advertise=endpoint, reachability="dialable")
        self._context.set_link(address, self.plan.link)
