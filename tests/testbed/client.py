"""Drives one client: its uploads in order, or its reads in order."""

import contextlib
import shutil
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

from testbed import content
from testbed.administration import observe_report, run_until_success
from testbed.command import ObservedCommand
from testbed.context import HostContext
from testbed.identities import create_secret_file
from testbed.peer_cache import write_peer_cache
from testbed.plan import ClientPlan, Read, Upload
from testbed.product import TEMPORARY_FAILURE_STATUS, ClientCommands, Command, format_recovery_key
from testbed.round_trips import record_round_trips
from testbed.saved_chunks import SavedChunkWatcher
from testbed.system import run_program

RERUN_DELAY_S = 2
QUEUE_POLL_INTERVAL_S = 0.5


class Client:
    def __init__(self, context: HostContext, plan: ClientPlan) -> None:
        self.plan = plan
        self.last_put_end_s = 0.0
        self._context = context
        self._recorder = context.recorder
        self._directory = context.paths.work / "clients" / plan.name
        self._commands = ClientCommands(
            context.paths.programs,
            self._directory / "home",
            plan.address,
            plan.link.nat_entry_count,
            plan.max_price,
            plan.bwlimit_mbit,
        )
        self._saved_chunks = SavedChunkWatcher(context, plan.name, self._commands.home)
        self._running_command: ObservedCommand | None = None
        self._group_id = context.get_group_id(plan.name)
        self._home_lost = threading.Event()
        self._account = ""
        context.set_link(plan.address, plan.link)

    def set_up(self) -> str:
        """Creates the home and the input files, and returns the account."""
        self._directory.mkdir(parents=True)
        if self.plan.secret:
            # `init --recovery-key` would wait for the log replicas, which start later.
            create_secret_file(self._commands.home, self.plan.secret)
        command = self._commands.init(self._context.paths.network_file)
        self._account = account = str(run_until_success(self._recorder, command)["account"])
        self._recorder.record_event(
            "account", client=self.plan.name, account=account, deposit=self.plan.balance
        )
        if self.plan.padded_record_count:
            write_peer_cache(self._commands.home, self.plan.padded_record_count)
        if self.plan.cold:
            shutil.copytree(self._commands.home, self._directory / "cold-home")
        for upload in self.plan.uploads:
            self._prepare_upload(upload)
        return account

    def run_workload(self, uploads: dict[str, Upload], is_expired: Callable[[], bool]) -> None:
        self._deposit_balance()
        if self.plan.uses_queue:
            self._run_queue(is_expired)
        for upload in self.plan.uploads:
            if self._recorder.wait_until(self.plan.start_s):
                save_concurrently = partial(self._save_concurrently, upload, is_expired)
                thread = self._recorder.start_thread(save_concurrently)
                self._save_upload(upload, is_expired)
                thread.join()
        for at_s, upload in product(self.plan.repeat_at_s, self.plan.uploads):
            if self._recorder.wait_until(at_s) and upload.name in self._context.saved_links:
                self._repeat_upload(upload, is_expired)
        if self.plan.uploads:
            self.last_put_end_s = self._recorder.get_elapsed_s()
        for read in self.plan.reads:
            self._recorder.wait_until(read.at_s)
            link = self._find_link(read.upload)
            if link and not is_expired():
                self._read_upload(uploads[read.upload], link, read, is_expired)
            else:
                reason = "run_ended" if link else "not_saved"
                self._recorder.record_event(
                    "read_skipped", client=self.plan.name, upload=read.upload, reason=reason
                )

    def crash(self, lose_home: bool) -> dict[str, Any]:
        command = self._running_command
        if command:
            if lose_home:
                self._home_lost.set()
            command.crash()
        return {"was_running": command is not None}

    def pause(self) -> None:
        """Stops the running command. A later one starts as planned."""
        if command := self._running_command:
            command.pause()

    def resume(self) -> None:
        if command := self._running_command:
            command.resume()

    def report_account(self) -> None:
        for report in ("balance", "history"):
            observation = observe_report(self._recorder, self._commands.wallet(report))
            self._record_command(f"wallet_{report}", observation)
        commands = self._recover_home("second-home")
        self._record_command("catalog", observe_report(self._recorder, commands.list_catalog()))

    def _deposit_balance(self) -> None:
        """The ledger confirms a deposit only while its log replicas, the bootstrap nodes, run."""
        if self.plan.balance and self._recorder.wait_until(0):
            ledger = self._context.paths.ledger_commands
            deposit = ledger.deposit(self._account, self.plan.balance, reference=self.plan.name)
            # A replica's host may be late, and only the first upload needs the balance.
            run_until_success(self._recorder, deposit, extra_timeout_s=self.plan.start_s)

    def _build_init_command(self, commands: ClientCommands, secret: str | None) -> Command:
        key_file = None
        if secret:
            key_file = commands.home.with_suffix(".key")
            key_file.write_text(format_recovery_key(bytes.fromhex(secret)))
        return commands.init(self._context.paths.network_file, key_file)

    def _recover_home(self, name: str) -> ClientCommands:
        """Replaces the home `name` by one that has only the secret, and returns its commands."""
        commands = replace(self._commands, home=self._directory / name)
        if commands.home.exists():
            shutil.rmtree(commands.home)
        command = self._build_init_command(commands, self.plan.secret)
        self._record_command("recover", observe_report(self._recorder, command))
        return commands

    def _find_link(self, upload: str) -> str | None:
        """Hosts exchange nothing, so another host's link comes from its uploader's catalog."""
        clients = self._context.plan.clients
        owner = next(c for c in clients if any(item.name == upload for item in c.uploads))
        if owner.host == self.plan.host:
            return self._context.saved_links.get(upload)
        commands = replace(self._commands, home=self._directory / owner.name)
        run_until_success(self._recorder, self._build_init_command(commands, owner.secret))
        entries = run_until_success(self._recorder, commands.list_catalog())["entries"]
        return next((entry["link"] for entry in entries if entry["name"] == upload), None)

    def _prepare_upload(self, upload: Upload) -> None:
        sha256 = None
        if not upload.stream:
            content.write_upload(upload, self._directory / upload.name)
            sha256 = content.hash_path(self._directory / upload.name)
        self._recorder.record_event("input", upload=upload.name, bytes=upload.size, sha256=sha256)

    def _run_queue(self, is_expired: Callable[[], bool]) -> None:
        """Saves all uploads through the daemon. Each `put` then only collects receipts."""
        for upload in self.plan.uploads:
            options = ["--verify"] if self.plan.verifies_source else []
            command = self._commands.queue("add", self._directory / upload.name, *options)
            run_until_success(self._recorder, command)
        self._recorder.wait_until(self.plan.start_s)
        started = time.time()
        thread = self._recorder.start_thread(
            lambda: self._record_command(
                "daemon", self._run_command(self._commands.daemon(), is_expired)
            )
        )
        while thread.is_alive():
            time.sleep(QUEUE_POLL_INTERVAL_S)
            jobs = run_until_success(self._recorder, self._commands.queue("list"))["jobs"]
            if all(job["end_unix_time_s"] for job in jobs):
                self._recorder.record_event(
                    "queue", client=self.plan.name, started=started, jobs=jobs
                )
                run_until_success(self._recorder, self._commands.daemon("stop"))
                thread.join()

    def _save_upload(self, upload: Upload, is_expired: Callable[[], bool]) -> None:
        for attempt in range(self.plan.attempt_count):
            with self._saved_chunks.watch_upload(upload.name):
                observation = self._run_put(self._commands, upload, is_expired)
            self._record_command("put", observation, upload=upload.name, attempt=attempt)
            if observation["exit_status"] == 0:
                self._context.saved_links[upload.name] = observation["stdout"]["link"]
                self._report_receipts("receipts", self._commands, upload, observation)
                break
            is_temporary = observation["exit_status"] == TEMPORARY_FAILURE_STATUS
            if not (is_temporary or observation["killed_by"] == "crash"):
                break
            if not self._recorder.wait_until(self._recorder.get_elapsed_s() + RERUN_DELAY_S):
                break
            self._recover_lost_home()
        if not upload.stream and not self.plan.repeat_at_s:
            _remove_path(self._directory / upload.name)

    def _save_concurrently(self, upload: Upload, is_expired: Callable[[], bool]) -> None:
        """Saves the stream from another home, which the client's crashes and pauses spare."""
        if not (source_mbit := self.plan.concurrent_source_mbit):
            return
        commands = self._recover_home("second-home")
        stdin = _limit_rate(content.generate_bytes(upload.content_key, 0, upload.size), source_mbit)
        command = ObservedCommand(
            commands.put(upload.size, upload.name, None), stdin, self._group_id
        )
        watcher = SavedChunkWatcher(self._context, self.plan.name, commands.home)
        with watcher.watch_upload(upload.name):
            observation = command.run(is_expired)
        self._record_command("put", observation, upload=upload.name, attempt=0)
        if observation["exit_status"] == 0:
            self._report_receipts("receipts", commands, upload, observation)

    def _repeat_upload(self, upload: Upload, is_expired: Callable[[], bool]) -> None:
        commands = self._recover_home("second-home")
        observation = self._run_put(commands, upload, is_expired)
        self._record_command("repeated_put", observation, upload=upload.name)
        if observation["exit_status"] == 0:
            self._report_receipts("repeated_receipts", commands, upload, observation)

    def _run_put(
        self, commands: ClientCommands, upload: Upload, is_expired: Callable[[], bool]
    ) -> dict[str, Any]:
        source = None if upload.stream else self._directory / upload.name
        stdin = () if source else content.generate_bytes(upload.content_key, 0, upload.size)
        # Without a shaper, the client's own rate limit stands in for its uplink.
        uplink_mbit = None if self._context.shaper or self._group_id else self.plan.link.up_mbit
        command = commands.put(source or upload.size, upload.name, uplink_mbit)
        if self.plan.verifies_source:
            command.append("--verify")
        with self._probe_round_trips("put"):
            return self._run_command(command, is_expired, stdin)

    def _probe_round_trips(self, operation: str) -> contextlib.AbstractContextManager[None]:
        if not self.plan.probes_round_trips:
            return contextlib.nullcontext()
        return record_round_trips(self._context, self.plan, operation)

    def _recover_lost_home(self) -> None:
        if self._home_lost.is_set():
            self._home_lost.clear()
            self._saved_chunks.reset()
            self._recover_home(self._commands.home.name)

    def _report_receipts(
        self, operation: str, commands: ClientCommands, upload: Upload, put: dict[str, Any]
    ) -> None:
        command = commands.receipts(put["stdout"]["link"])
        observation = observe_report(self._recorder, command)
        if observation["exit_status"] == 0:
            chunks = observation["stdout"]["chunks"]
            observation["chunk_count"] = len(chunks)
            observation["price_sum"] = sum(chunk["price"] for chunk in chunks)
            chunks[:] = [c for c in chunks if self._context.is_sampled_address(c["address"])]
            for chunk in chunks:
                signer_ids = {receipt["node_id"] for receipt in chunk["receipts"]}
                self._context.signer_ids[chunk["address"]] = signer_ids
        self._record_command(operation, observation, upload=upload.name, link=put["stdout"]["link"])

    def _read_upload(
        self, upload: Upload, link: str, read: Read, is_expired: Callable[[], bool]
    ) -> None:
        commands = self._commands
        if self.plan.cold:
            commands = replace(commands, home=self._directory / "read-home")
            shutil.rmtree(commands.home, ignore_errors=True)
            shutil.copytree(self._directory / "cold-home", commands.home)
        if read.verify:
            observation = self._run_command(commands.verify(link), is_expired)
            self._record_command("verify", observation, upload=upload.name)
            return
        if read.length is None and not upload.stream:
            output_path = self._directory / "output" / upload.name
            output_path.parent.mkdir()
            with self._probe_round_trips("get"):
                observation = self._run_command(commands.get(link, output_path), is_expired)
            sha256 = content.hash_path(output_path) if output_path.exists() else None
            self._record_command("get", observation, upload=upload.name, output_sha256=sha256)
            _remove_path(output_path.parent)
            return
        length = upload.size if read.length is None else read.length
        hash_prefix = partial(content.hash_range, upload.content_key, read.offset)
        # Beside the read, because the hash of 80 GB takes minutes.
        with ThreadPoolExecutor(1) as pool:
            expected_sha256 = pool.submit(hash_prefix, length)
            observation = self._run_command(commands.cat(link, read), is_expired)
            # Hashing as many bytes as were written also checks the output of a read that failed.
            if observation["output_bytes"] < length:
                expected_sha256 = pool.submit(hash_prefix, observation["output_bytes"])
        self._record_command(
            "cat",
            observation,
            upload=upload.name,
            offset=read.offset,
            length=length,
            expected_sha256=expected_sha256.result(),
        )

    def _run_command(
        self, command: Command, is_expired: Callable[[], bool], stdin: Iterable[bytes] = ()
    ) -> dict[str, Any]:
        self._running_command = ObservedCommand(
            command, stdin, self._group_id, self._directory / "stderr.log"
        )
        clock = self._context.dilated_clock
        lag_s = clock.lag_s if clock else 0
        observation = self._running_command.run(is_expired)
        if clock:
            observation["real_elapsed_s"] = round(observation["elapsed_s"] + clock.lag_s - lag_s, 3)
        self._running_command = None
        return observation

    def _record_command(self, operation: str, observation: dict[str, Any], **fields: Any) -> None:
        self._recorder.record_event(
            "command", client=self.plan.name, operation=operation, **fields, **observation
        )


def _limit_rate(blocks: Iterable[bytes], rate_mbit: float) -> Iterator[bytes]:
    for block in blocks:
        time.sleep(len(block) * 8e-6 / rate_mbit)
        yield block


def _remove_path(path: Path) -> None:
    run_program("rm", "--recursive", "--", path)
