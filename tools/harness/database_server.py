"""A single PostgreSQL server that a test can copy, stop and restart."""

import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

from harness.postgresql import BIN_DIRECTORY


class DatabaseServer:
    """A PostgreSQL server at 127.0.0.1:`port`, with its data in `directory`/`port`."""

    def __init__(self, stack: ExitStack, directory: Path, port: int) -> None:
        directory.mkdir(exist_ok=True)
        shutil.chown(directory, "postgres")
        self.directory, self.name, self.port = directory, str(port), port
        stack.callback(self.stop_server)

    def run_tool(self, tool: str, *arguments: object, check: bool = True) -> None:
        command = [str(BIN_DIRECTORY / tool), *map(str, arguments)]
        subprocess.run(
            command, check=check, cwd=self.directory, user="postgres", stdout=subprocess.DEVNULL
        )

    def get_url(self, role: str = "postgres") -> str:
        return f"postgresql://{role}@127.0.0.1:{self.port}/{role}"

    def create_cluster(self) -> None:
        self.run_tool(
            "initdb", "-D", self.name, "--no-sync", "-A", "trust", "-E", "UTF8", "--locale=C"
        )

    def copy_cluster(self, primary: "DatabaseServer", *options: str) -> None:
        self.run_tool(
            "pg_basebackup", "-d", primary.get_url(), "-D", self.name, "-N", "-cfast", *options
        )

    def start_server(self) -> None:
        settings = f"-p {self.port} -c listen_addresses=127.0.0.1 -c unix_socket_directories="
        settings += " -c dynamic_shared_memory_type=mmap"
        self.run_tool("pg_ctl", "-D", self.name, "start", "-o", settings, "-l", f"{self.name}.log")

    def stop_server(self) -> None:
        self.run_tool("pg_ctl", "-D", self.name, "stop", "-m", "immediate", check=False)
