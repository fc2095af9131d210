"""What `cmake --install` and the Debian packages put on a machine."""

import filecmp
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.footage import MIB, write_random_file
from harness.programs import PROGRAM_DIRECTORY

PROGRAMS = ["larkspur", "larkspur-node", "larkspur-ledger"]
NOBODY = 65534
NON_ROOT = {"user": NOBODY, "group": NOBODY, "extra_groups": []} if os.geteuid() == 0 else {}


def run_text_command(*command, **options):
    return subprocess.check_output(command, text=True, stderr=subprocess.STDOUT, **options)


@pytest.fixture(scope="module")
def prefix():
    """Outside the checkout, and readable by every user."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        run_text_command("cmake", "--install", PROGRAM_DIRECTORY.parent, "--prefix", name)
        yield Path(name)


def test_installed_programs_save_and_fetch_without_root(prefix):
    directory = prefix / "work"
    directory.mkdir()
    if NON_ROOT:
        shutil.chown(directory, NOBODY, NOBODY)
    source = write_random_file(directory / "clip", 5 * MIB)

    def run_client(*arguments):
        command = [prefix / "bin/larkspur", "--json", "--home", "net/client", *arguments]
        return json.loads(subprocess.check_output(command, cwd=directory, **NON_ROOT))

    try:
        run_client("devnet", "up", "--dir", "net", "--nodes", "5")
        run_client("get", run_client("put", "clip")["link"], "copy")
    finally:
        run_client("devnet", "down", "--dir", "net")
    assert filecmp.cmp(source, directory / "copy", shallow=False)


@pytest.mark.parametrize("command", ["status", "doctor"])
def test_user_without_access_is_not_told_that_node_is_stopped(prefix, command):
    data_directory = prefix / f"{command}-data"
    data_directory.mkdir(mode=0)
    arguments = [prefix / "bin/larkspur-node", command, "--json", "--data-dir", data_directory]
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        arguments += ["--status-listen", f"127.0.0.1:{unused_socket.getsockname()[1]}"]
        result = subprocess.run(arguments, capture_output=True, check=False, **NON_ROOT)
    assert json.loads(result.stdout)["error"]["code"] == "permission_denied"


@pytest.mark.parametrize("program", PROGRAMS)
def test_man_page_has_every_command_and_option(prefix, program):
    path = prefix / f"share/man/man1/{program}.1.gz"
    page = run_text_command("man", "--warnings", path, env={**os.environ, "MANWIDTH": "300"})
    assert "warning:" not in page
    root_help = run_text_command(prefix / "bin" / program, "--help")
    commands = re.findall(r"^  ([a-z][\w-]*)  ", root_help.split("Subcommands:")[1], re.MULTILINE)
    assert commands
    for command in commands:
        assert f"{program} {command} " in page
        command_help = run_text_command(prefix / "bin" / program, command, "--help")
        assert all(flag in page for flag in re.findall(r"--[\w-]+", root_help + command_help))


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ("larkspur-node do", ["doctor"]),
        ("larkspur-node --data-dir x leave --ca", ["--cancel", "--capacity"]),
        ("larkspur devnet do", ["down"]),
        ("larkspur-ledger depo", ["deposit"]),
    ],
)
def test_bash_and_fish_complete_commands_and_options(prefix, line, expected):
    program = line.split()[0]
    bash_script = f"""
        source {prefix}/share/bash-completion/completions/{program}
        COMP_WORDS=({line}) COMP_CWORD={len(line.split()) - 1}
        _{program.replace("-", "_")}; echo "${{COMPREPLY[@]}}" """
    assert sorted(run_text_command("bash", "-c", bash_script).split()) == expected
    fish_script = (
        f"source {prefix}/share/fish/vendor_completions.d/{program}.fish; complete -C '{line}'"
    )
    offers = run_text_command("fish", "--no-config", "-c", fish_script).splitlines()
    assert sorted(offer.split("\t")[0] for offer in offers) == expected


def test_zsh_completes_commands_and_options(prefix):
    script = f"""
        _describe() {{ print -l -- ${{${{(P)2}}%%:*}} }}
        words=(larkspur-node leave --) CURRENT=3 PREFIX=--
        source {prefix}/share/zsh/vendor-completions/_larkspur-node"""
    assert {"--cancel", "--data-dir"} <= set(run_text_command("zsh", "-fc", script).split())


def test_packages_hold_their_programs(tmp_path):
    run_text_command(
        "cpack", "--config", PROGRAM_DIRECTORY.parent / "CPackConfig.cmake", "-B", tmp_path
    )
    for program in PROGRAMS:
        (package,) = tmp_path.glob(f"{program}_*.deb")
        assert "libssl3" in run_text_command("dpkg-deb", "--field", package, "Depends")
        run_text_command("dpkg-deb", "--extract", package, tmp_path / program)
        assert program in run_text_command(tmp_path / program / "usr/bin" / program, "--version")
        modules = tmp_path / program / f"usr/lib/modules-load.d/{program}.conf"
        assert "tcp_bbr" in modules.read_text().splitlines()
    assert (tmp_path / "larkspur-node/usr/sbin/larkspur-node-setup").is_file()
    units = tmp_path / "larkspur-node/usr/lib/systemd/system"
    assert "--config /etc/larkspur/node.toml" in (units / "larkspur-node.service").read_text()
    assert "--config /etc/larkspur/node-%i.toml" in (units / "larkspur-node@.service").read_text()
