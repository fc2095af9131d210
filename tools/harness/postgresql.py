"""PostgreSQL on this machine: one server, or the replicated set-up of deploy/."""

import json
import os
import pwd
import re
import secrets
import shutil
import ssl
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

import psutil
import psycopg2

from harness.daemon import Daemon, kill_process_tree
from harness.network import choose_loopback_addresses
from harness.programs import REPOSITORY, wait_until

BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
DEPLOY_DIRECTORY = REPOSITORY / "deploy"
HOST_COUNT = 3
PORT = 5433
START_TIMEOUT_S = 120
FIRST_GROUP_ID = 61000


def query_database(url: str, statement: str) -> list[Any]:
    with closing(psycopg2.connect(url, target_session_attrs="read-write")) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute(statement)
        return list(cursor) if cursor.description else []


def dump_database(url: str, path: Path) -> None:
    subprocess.run([BIN_DIRECTORY / "pg_dump", "--no-owner", "--file", path, url], check=True)


def load_dump(url: str, path: Path) -> None:
    options = ("--no-psqlrc", "--set", "ON_ERROR_STOP=1", "--file", path, url)
    subprocess.run([BIN_DIRECTORY / "psql", *options], check=True, stdout=subprocess.DEVNULL)


def _get_user_options(group_id: int | None = None) -> dict[str, Any]:
    """PostgreSQL refuses to run as root."""
    return {"user": "postgres", "group": group_id} if os.geteuid() == 0 else {}


@contextmanager
def _create_server_directory() -> Iterator[Path]:
    """Yields a directory under TMPDIR, whose parents the server's user must be able to enter."""
    with tempfile.TemporaryDirectory(prefix="larkspur-postgresql-") as name:
        if os.geteuid() == 0:
            os.chown(name, pwd.getpwnam("postgres").pw_uid, -1)
        yield Path(name)


def _kill_server(data_directory: Path) -> None:
    with suppress(FileNotFoundError, psutil.NoSuchProcess):
        process = psutil.Process(int((data_directory / "postmaster.pid").read_text().split()[0]))
        if Path(process.cwd()) == data_directory:
            kill_process_tree(process)


@contextmanager
def run_postgresql() -> Iterator[str]:
    """Runs one server without a standby, on a private Unix socket, and yields its URL."""
    with _create_server_directory() as directory:
        data_directory = directory / "data"
        settings = f"-c listen_addresses= -c unix_socket_directories={directory}"
        options: dict[str, Any] = {
            "check": True,
            "cwd": directory,
            "stdout": subprocess.DEVNULL,
            **_get_user_options(),
        }
        control = [str(BIN_DIRECTORY / "pg_ctl"), "--pgdata", str(data_directory)]
        for arguments in (
            ["init", "-o", "--no-sync --auth trust --username postgres -E UTF8 --locale C"],
            ["start", "-o", settings, "--log", "server.log"],
        ):
            subprocess.run([*control, *arguments], **options)
        try:
            yield f"postgresql://postgres@/postgres?host={directory}"
        finally:
            subprocess.run([*control, "stop", "-m", "immediate"], **options)


def _read_environment(template_name: str, values: dict[str, str]) -> dict[str, str]:
    template = (DEPLOY_DIRECTORY / template_name).read_text()
    text = re.sub("@([A-Z_0-9]+)@", lambda match: values[match[1]], template)
    return dict(re.findall(r"^(\w+)=(.*)$", text, re.MULTILINE))


class DatabaseHost:
    """One etcd member, and Patroni with its server.

    Under root each host has a group id of its own, by which a firewall can tell them apart.
    """

    def __init__(self, root: Path, index: int, values: dict[str, str], log_directory: Path) -> None:
        self.name = f"db{index + 1}"
        self.address = values[f"ADDRESS_{index + 1}"]
        self.group_id = FIRST_GROUP_ID + index
        self._data_directory = root / self.name / "larkspur"
        values = values | {
            "NAME": self.name,
            "ADDRESS": self.address,
            "DIRECTORY": str(root / self.name),
        }
        self.tls_context = ssl.create_default_context(cafile=root / "larkspur.crt")
        options: dict[str, Any] = {"cwd": root, **_get_user_options(self.group_id)}
        copy_files = "mkdir $0 && cp larkspur.crt larkspur.key $0 && cp larkspur.key $0/etcd.key"
        subprocess.run(["sh", "-c", copy_files, self.name], check=True, **options)
        self._etcd = Daemon(
            ["etcd", "--data-dir", f"{self.name}/etcd"],
            log_directory / f"{self.name}-etcd.log",
            _read_environment("etcd.env", values),
            **options,
        )
        self._patroni = Daemon(
            ["patroni", "patroni.yml"],
            log_directory / f"{self.name}-patroni.log",
            _read_environment("patroni.env", values) | {"HOME": str(root)},
            **options,
        )

    def kill_database(self) -> None:
        self._patroni.kill()
        _kill_server(self._data_directory)

    def kill(self) -> None:
        self.kill_database()
        self._etcd.kill()

    def restart(self) -> None:
        self.kill()
        self._etcd.start()
        self._patroni.start()

    def fetch_roles(self) -> dict[str, str]:
        """Maps each role to its running host's name, as this Patroni sees it if it answers."""
        connection = HTTPSConnection(self.address, 8008, timeout=30, context=self.tls_context)
        try:
            with closing(connection):
                connection.request("GET", "/cluster")
                members = json.load(connection.getresponse())["members"]
        except (OSError, HTTPException, json.JSONDecodeError):
            return {}
        return {item["role"]: item["name"] for item in members if item["state"] == "running"}


class DatabaseCluster:
    def __init__(self, hosts: list[DatabaseHost], password: str) -> None:
        self.hosts = hosts
        servers = ",".join(f"{host.address}:{PORT}" for host in hosts)
        self.url = f"postgresql://larkspur:{password}@{servers}/larkspur"

    def wait_for_roles(self) -> dict[str, DatabaseHost]:
        """Waits until all hosts agree on their roles: "leader", "sync_standby" and "replica"."""
        hosts_by_name = {host.name: host for host in self.hosts}

        def find_roles() -> dict[str, DatabaseHost]:
            views = [host.fetch_roles() for host in self.hosts]
            if len(views[0]) < HOST_COUNT or views.count(views[0]) < HOST_COUNT:
                return {}
            return {role: hosts_by_name[name] for role, name in views[0].items()}

        return wait_until(find_roles, START_TIMEOUT_S, "a primary and two standbys run")


@contextmanager
def run_database_cluster(log_directory: Path) -> Iterator[DatabaseCluster]:
    """Runs three hosts with the files of deploy/. Their data is deleted on exit."""
    addresses = choose_loopback_addresses(HOST_COUNT)
    values = {f"ADDRESS_{index + 1}": address for index, address in enumerate(addresses)}
    values |= {"ADMIN_PASSWORD": secrets.token_hex(16), "LEDGER_PASSWORD": secrets.token_hex(16)}
    with _create_server_directory() as root, ExitStack() as stack:
        for name in ("patroni.yml", "create_database.sh", "create_certificate.sh"):
            Path(shutil.copy(DEPLOY_DIRECTORY / name, root)).chmod(0o755)
        # etcd checks the source address of a member, which is 127.0.0.1 on the loopback interface.
        command = ["./create_certificate.sh", *addresses, "127.0.0.1"]
        subprocess.run(command, check=True, cwd=root, capture_output=True, **_get_user_options())
        hosts = []
        for index in range(HOST_COUNT):
            hosts.append(DatabaseHost(root, index, values, log_directory))
            stack.callback(hosts[-1].kill)
        cluster = DatabaseCluster(hosts, values["LEDGER_PASSWORD"])
        cluster.wait_for_roles()
        yield cluster
