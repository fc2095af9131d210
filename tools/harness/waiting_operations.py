"""One of each command and server request that waits for the nodes or the ledger."""

import http
import os
import shutil
import subprocess
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from enum import Flag, auto
from functools import partial
from pathlib import Path
from typing import Any

from harness.connectors import run_server, send_request, start_gateway
from harness.devnet import Client
from harness.fault_network import BALANCE
from harness.footage import MIB, write_random_file
from harness.programs import Json, wait_until
from harness.s3_requests import BUCKET, create_sdk_client, start_endpoint, try_request
from harness.team_network import TEAM, TEAM_NAME, Production
from harness.upload_queue import DaemonApi, run_client_daemon

# More than the program handles at once of any of them.
CHUNK_COUNT = 200
REQUEST_COUNT = 40
RECORD_COUNT = 20
SUCCESS = "ok"


class Need(Flag):
    NOTHING = 0
    LEDGER = auto()
    NODES = auto()
    SPACE = auto()


READ = Need.LEDGER | Need.NODES
WRITE = READ | Need.SPACE


@dataclass(frozen=True)
class Operation:
    """`run` returns SUCCESS or an explicit error, and raises on any other outcome."""

    name: str
    needs: Need
    run: Callable[[], str]
    # The outcome is open if only one of these is missing.
    optional_needs: Need = Need.NOTHING


class Workload:
    """Saves the footage and starts the servers. Each operation has a home of its own."""

    def __init__(self, stack: ExitStack, production: Production, timeout_s: int) -> None:
        self._stack = stack
        self._production = production
        self._network = production.network
        self._directory = production.directory
        self._owner = production.owner
        self._timeout = f"{timeout_s}s"
        self.operations: list[Operation] = []

        self._card = self._network.write_small_chunks("Card", CHUNK_COUNT)
        self._clips = sorted(path for path in self._card.rglob("*") if path.is_file())
        self._link = self._owner.run_command("put", self._card)["link"]
        self._owner.run_command("put", self._card, "--into", BUCKET)
        uploads = [production.write_card(f"Upload{index}") for index in range(RECORD_COUNT)]
        self._owner.run_command("put", *uploads)
        self._owner.run_command("rm", "Upload0/Upload0.mov")
        self._writer = production.add_member("writer", "writer")
        self._reader = production.add_member("reader", "reader")
        # The owner's home has validated none of the writer's versions.
        self._writer.run_command("put", *uploads, "--into", "Film", *TEAM)

        self._add_reads()
        self._add_changes()
        self._add_account_commands()
        self._add_team_commands()
        self._add_s3_requests()
        self._add_multipart_requests()
        self._add_page_requests()
        self._add_gateway_requests()
        self._add_mount_reads()

    def _copy_home(self, client: Client | None = None) -> Client:
        home = self._directory / f"home{len(self.operations)}"
        return Client(Path(shutil.copytree((client or self._owner).home, home)))

    def _add_command(
        self,
        needs: Need,
        *arguments: object,
        client: Client | None = None,
        optional: Need = Need.NOTHING,
    ) -> None:
        home = self._copy_home(client)
        options = () if arguments[0] == "doctor" else ("--retry-for", self._timeout)

        def run_command() -> str:
            command = home.build_command(*arguments, *options)
            if arguments[0] == "cat":
                result = subprocess.run(command, capture_output=True, errors="replace")
                return result.stderr.splitlines()[-1] if result.returncode else SUCCESS
            outcome = self._network.wait_for_outcome(
                self._network.start_command(home, *arguments, *options)
            )
            return str(outcome.output["error"]["code"]) if outcome.exit_status else SUCCESS

        words = [word.name if isinstance(word, Path) else str(word) for word in arguments]
        name = " ".join(word[:16] for word in words if word[:4] != "clip")
        self.operations.append(Operation(name, needs, run_command, optional))

    def _write_sources(self, count: int = RECORD_COUNT) -> list[Path]:
        directory = self._directory / f"sources{len(self.operations)}"
        return [write_random_file(directory / f"clip{index}", 1000) for index in range(count)]

    def _add_reads(self) -> None:
        clip = self._clips[0].relative_to(self._card)
        for location, needs in ((self._link, Need.NODES), ("Card", READ)):
            self._add_command(needs, "get", location, self._directory / f"out{location[:4]}")
            self._add_command(needs, "cat", f"{location}/{clip}")
            self._add_command(needs, "share", f"{location}/{clip}")
            for command in ("ls", "verify", "receipts", "pin"):
                self._add_command(needs, command, location, optional=Need.LEDGER)
        self._add_command(Need.LEDGER, "ls")
        self._add_command(READ, "find", "*.mov")
        self._add_command(READ, "verify", "--all")
        self._add_command(READ, "verify", "Card", "--source", self._card, optional=Need.SPACE)
        self._add_command(READ, "repair", "Card")
        self._add_command(READ, "repair", "--all", optional=Need.SPACE)

    def _add_changes(self) -> None:
        new_card = self._network.write_small_chunks("NewCard", CHUNK_COUNT)
        self._add_command(WRITE, "put", new_card)
        self._add_command(WRITE, "put", *self._write_sources())
        self._add_command(WRITE, "put", *self._write_sources(), "--verify")
        self._add_command(WRITE, "put", *self._write_sources(), "--into", "Upload1")
        self._add_command(
            WRITE, "put", self._write_sources()[0].parent, "--update", "--name", "Card"
        )
        copy_directory = self._directory / "copy"
        copy_directory.mkdir()
        self._add_command(
            WRITE, "put", self._write_sources()[0].parent, "--copy-to", copy_directory
        )
        self._add_command(WRITE, "undo", "Upload0")
        self._add_command(WRITE, "rm", "Upload2/Upload2.mov")
        self._add_command(WRITE, "mv", "Upload3/Upload3.mov", "Upload3/Moved.mov")
        self._add_command(WRITE, "rename", "Upload4", "Renamed")
        self._add_command(WRITE, "forget", "Upload5")

    def _add_account_commands(self) -> None:
        for command in ("balance", "history", "statement"):
            self._add_command(Need.LEDGER, "wallet", command)
        transfer = (self._production.account, 1, "--reference", "first")
        self._add_command(Need.LEDGER, "wallet", "transfer", *transfer)
        self._add_command(READ, "doctor")
        self._add_command(
            WRITE, "key", "rotate", client=self._network.create_client("rotator", BALANCE)
        )
        setup = ("--network", self._network.network_file)
        kit = self._network.copy_recovery_kit(self._owner)
        for arguments in (setup, (*setup, "--recovery-key", kit)):
            empty_home = Client(self._directory / f"empty{len(arguments)}")
            empty_home.home.mkdir(0o700)
            self._add_command(Need.NOTHING, "init", *arguments, client=empty_home, optional=WRITE)

    def _add_team_commands(self) -> None:
        self._add_command(READ, "ls", *TEAM, optional=Need.SPACE)
        self._add_command(READ, "get", "Film", self._directory / "outFilm", *TEAM)
        self._add_command(WRITE, "rm", "Film/Upload1", *TEAM)
        sources = self._write_sources()
        self._add_command(WRITE, "put", *sources, "--into", "Film", *TEAM, client=self._writer)
        self._add_command(Need.LEDGER, "wallet", "statement", *TEAM, optional=Need.NODES)
        self._add_command(Need.LEDGER, "team", "create", "Second")
        self._add_command(Need.LEDGER, "team", "list")
        self._add_command(Need.LEDGER, "team", "list", TEAM_NAME)
        self._add_command(
            Need.LEDGER, "team", "join", self._production.account, client=self._writer
        )
        newcomer = self._network.create_client("newcomer").get_account()
        self._add_command(WRITE, "team", "add", TEAM_NAME, newcomer, "--role", "reader")
        self._add_command(WRITE, "team", "remove", TEAM_NAME, self._reader.get_account())

    def _add_s3_requests(self) -> None:
        endpoint = start_endpoint(self._stack, self._copy_home(), "--retry-for", self._timeout)
        s3 = create_sdk_client(endpoint)
        keys = [str(clip.relative_to(self._directory)) for clip in self._clips]
        s3.create_bucket(Bucket="empty")
        large_body = os.urandom(8 * MIB + 1)

        def get_object(**arguments: object) -> None:
            s3.get_object(**arguments)["Body"].read()

        def create_bucket(**_: object) -> None:
            s3.create_bucket(Bucket="new")

        def delete_bucket(**_: object) -> None:
            s3.delete_bucket(Bucket="empty")

        def put_large_object(**arguments: object) -> None:
            s3.put_object(Body=large_body, **arguments)

        for index in range(REQUEST_COUNT):
            self._add_s3_request(Need.NODES, get_object, Key=keys[index])
            self._add_s3_request(
                WRITE, s3.put_object, Key=f"small{index % 20}", Body=os.urandom(100)
            )
            self._add_s3_request(WRITE, put_large_object, Key=f"large{index}")
        self._add_s3_request(Need.NOTHING, s3.list_objects_v2, Need.NODES)
        self._add_s3_request(Need.NOTHING, s3.head_object, Need.NODES, Key=keys[0])
        self._add_s3_request(WRITE, s3.copy_object, Key="copy", CopySource=f"{BUCKET}/{keys[-1]}")
        self._add_s3_request(WRITE, s3.delete_object, Key=keys[-2])
        self._add_s3_request(WRITE, create_bucket)
        self._add_s3_request(WRITE, delete_bucket)

        def delete_objects(**arguments: object) -> None:
            deletion = {"Objects": [{"Key": key} for key in keys[100:150]]}
            for error in s3.delete_objects(Delete=deletion, **arguments).get("Errors", []):
                raise s3.exceptions.ClientError({"Error": error}, "DeleteObjects")

        self._add_s3_request(WRITE, delete_objects)

    def _add_s3_request(
        self, needs: Need, operation: Any, optional: Need = Need.NOTHING, **fields: Any
    ) -> None:
        run = partial(try_request, operation, **fields)
        self.operations.append(Operation(f"S3 {operation.__name__}", needs, run, optional))

    def _add_multipart_requests(self) -> None:
        """The parts exceed the spool, and the uploads its streams."""
        options = ("--retry-for", self._timeout, "--spool-size", "20M")
        s3 = create_sdk_client(start_endpoint(self._stack, self._copy_home(), *options))
        part_body = os.urandom(2 * MIB)
        for index in range(2 * REQUEST_COUNT):
            upload: Json = {"Key": f"parts{index}"}
            upload["UploadId"] = s3.create_multipart_upload(Bucket=BUCKET, **upload)["UploadId"]
            part = {"PartNumber": 1, **upload}
            if index % 2:
                self._add_s3_request(Need.NOTHING, s3.upload_part, WRITE, Body=part_body, **part)
                continue
            tag = s3.upload_part(Bucket=BUCKET, Body=os.urandom(100), **part)["ETag"]
            parts = {"Parts": [{"PartNumber": 1, "ETag": tag}]}
            self._add_s3_request(
                WRITE, s3.complete_multipart_upload, MultipartUpload=parts, **upload
            )

    def _add_page_requests(self) -> None:
        """The daemon's requests have a timeout of 10 s."""
        client = self._copy_home()
        self._stack.enter_context(run_client_daemon(client))
        api = DaemonApi(client.run_command("ui", "--no-browser")["url"], 600)
        links = {entry["name"]: entry["link"] for entry in client.run_command("ls")["entries"]}

        def add_request(needs: Need, method: str, optional: Need, **fields: Any) -> None:
            def run_request() -> str:
                status, response = api.call_method(method, **fields)
                return SUCCESS if status == http.HTTPStatus.OK else str(response["error"]["code"])

            self.operations.append(Operation(f"page {method}", needs, run_request, optional))

        for name in (f"Upload{index}" for index in range(8, RECORD_COUNT)):
            location = f"{links[name]}/{name}.mov"
            add_request(
                WRITE, "remove-entry", Need.NOTHING, location=location, is_in_project="true"
            )
            add_request(Need.NODES, "list-entries", Need.NOTHING, location=links[name])
            add_request(Need.NOTHING, "find-files", READ, text=name)
        for method in ("list-uploads", "get-balance", "list-teams"):
            add_request(Need.NOTHING, method, READ)

    def _add_gateway_requests(self) -> None:
        log_path = self._directory / "gateway.log"
        address = start_gateway(self._stack, self._copy_home(), log_path, self._timeout)
        wait_until(lambda: send_request(address, "/Card/")[0] == http.HTTPStatus.OK, 60, "listing")

        def add_request(needs: Need, path: str, method: str = "GET", name: str = "") -> None:
            def run_request() -> str:
                status = send_request(address, path, {"Depth": "1"}, method, 600)[0]
                return SUCCESS if status in (200, 207) else f"status {status}"

            self.operations.append(
                Operation(f"gateway {method} {name or path}", needs, run_request)
            )

        for index in range(REQUEST_COUNT):
            clip = self._clips[index].relative_to(self._card)
            add_request(Need.NODES, f"/{('Card', self._link)[index % 2]}/{clip}", name="FILE")
        for _ in range(RECORD_COUNT // 4):
            add_request(Need.NODES, "/Card/?format=zip")
        add_request(Need.NODES, "/Upload6/")
        add_request(Need.NODES, "/Upload7/", "PROPFIND")

    def _add_mount_reads(self) -> None:
        mount_point = self._directory / "mount"
        command = self._copy_home().build_command(
            "mount", "Card", mount_point, "--retry-for", self._timeout
        )
        self._stack.enter_context(run_server(command, self._directory / "mount.log"))
        wait_until(mount_point.is_mount, 60, "the project is mounted")

        def read_file(path: Path) -> str:
            try:
                path.read_bytes()
            except OSError as error:
                return str(error.strerror)
            return SUCCESS

        for clip in self._clips[:REQUEST_COUNT]:
            run = partial(read_file, mount_point / clip.relative_to(self._card))
            self.operations.append(Operation("mount read", Need.NODES, run))
