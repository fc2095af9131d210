"""Runs packaging/node/larkspur-node-setup in a mount namespace, with a mock of systemctl."""

import ctypes
import os
import shutil
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.ledger import create_ledger_network
from harness.programs import PROGRAM_DIRECTORY, REPOSITORY

CLONE_NEWNS = 0x20000
# Runs the unit's ExecStart as its User, without the sandbox.
SYSTEMCTL_MOCK = """#!/bin/bash
unit=${!#}
state=$(dirname "$0")/$unit
name=${unit#larkspur-}
case $1 in
  is-active) kill -0 "$(cat "$state.pid" 2>/dev/null)" 2>/dev/null ;;
  enable | start)
    setpriv --reuid larkspur --regid larkspur --clear-groups \\
      larkspur-node --config "/etc/larkspur/${name/@/-}.toml" &>>"$state.log" &
    echo $! >"$state.pid" ;;
esac
"""

# Takes the script's arguments. Returns its exit status, and the services' error messages.
RunSetup = Callable[..., tuple[int, list[str]]]


def kill_services(program_directory: Path) -> None:
    for path in program_directory.glob("*.pid"):
        pid = int(path.read_text())
        if os.path.realpath(f"/proc/{pid}/exe") == str(program_directory / "larkspur-node"):
            os.kill(pid, 9)


@contextmanager
def create_service_host(directory: Path) -> Iterator[RunSetup]:
    """Starts a network of 4 nodes. Changes to /etc and /run stay in this process's namespace."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise OSError("cannot create a mount namespace")
    mounts = """mount --make-rprivate / && mount -t tmpfs -o mode=755 tmpfs /run &&
        mkdir -p /run/systemd/system /run/upper /run/work &&
        mount -t overlay -o lowerdir=/etc,upperdir=/run/upper,workdir=/run/work overlay /etc"""
    subprocess.run(mounts, shell=True, check=True)
    directory.chmod(0o755)
    program_directory = directory / "bin"
    program_directory.mkdir()
    shutil.copy(PROGRAM_DIRECTORY / "larkspur-node", program_directory)
    (program_directory / "systemctl").write_text(SYSTEMCTL_MOCK)
    (program_directory / "systemctl").chmod(0o755)
    environment = os.environ | {"PATH": f"{program_directory}:{os.environ['PATH']}"}
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(4)
        options = ["--network", network.network_file, "--capacity", "1G"]
        options += ["--invite", network.run_command("invite", "--uses", 2)["tokens"][0]]
        options += ["--payout-account", network.create_client("volunteer").get_account()]

        def run_setup(*arguments: object, umask: int = 0o022) -> tuple[int, list[str]]:
            command = ["bash", REPOSITORY / "packaging/node/larkspur-node-setup", *arguments]
            status = subprocess.call(
                list(map(str, command + options)), env=environment, umask=umask
            )
            logs = "".join(path.read_text() for path in program_directory.glob("*.log"))
            return status, [line for line in logs.splitlines() if line.startswith("error")]

        try:
            yield run_setup
        finally:
            kill_services(program_directory)
