"""The login service that the pages install starts a program that exists, also after an upgrade.

A package upgrade renames a new file over the program of the running daemon. In the control, the
program is not replaced.
"""

import os
import shlex
import shutil
from pathlib import Path

from harness import programs
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.upload_queue import DaemonApi, run_client_daemon


def test_login_service_survives_upgrade_of_running_daemon(stack, directory, monkeypatch):
    client = start_network(stack, directory, 0).create_client("client")
    program_directory = directory / "bin"
    program_directory.mkdir()
    program = Path(shutil.copy(programs.PROGRAM_DIRECTORY / "larkspur", program_directory))
    (program_directory / "systemctl").write_text("#!/bin/sh\n")
    (program_directory / "systemctl").chmod(0o755)
    monkeypatch.setenv("PATH", f"{program_directory}:{os.environ['PATH']}")
    monkeypatch.setenv("XDG_CONFIG_HOME", str(directory / "config"))
    monkeypatch.setattr(programs, "PROGRAM_DIRECTORY", program_directory)
    stack.enter_context(run_client_daemon(client))
    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    if not IS_CONTROL:
        Path(shutil.copy(program, program.with_suffix(".dpkg-new"))).replace(program)

    status, response = api.call_method("enable-service")
    if status != 200:
        log_message(f"the daemon refuses: {response}")
        return
    (unit_path,) = (directory / "config/systemd/user").glob("*.service")
    (line,) = [line for line in unit_path.read_text().splitlines() if line.startswith("ExecStart=")]
    started_program = Path(shlex.split(line.removeprefix("ExecStart="))[0])
    assert_no_bug(
        not started_program.is_file(),
        f"the API reports success, and the unit starts '{started_program.name}'",
    )
