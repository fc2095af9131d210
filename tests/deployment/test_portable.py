"""The portable programs, in minimal root file systems without the project's packages."""

import filecmp
import os
import shutil
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.daemon import Daemon
from harness.devnet import run_devnet
from harness.footage import MIB, write_random_file
from harness.gateway import run_tool
from harness.node_process import prepare_extra_node
from harness.postgresql import run_postgresql
from harness.programs import REPOSITORY, run_json_command, wait_until

EMULATOR = "/usr/bin/qemu-aarch64-static"
# As in a container, the root is a mount with /proc and /sys, where the erase verdict finds devices.
ENTER_ROOT_SCRIPT = """mount --bind "$0" "$0"
for name in proc sys; do mount --mkdir --rbind "/$name" "$0/$name"; done
exec chroot "$0" "$@" """
ENTER_ROOT = ("unshare", "--mount", "sh", "-ec", ENTER_ROOT_SCRIPT)


@pytest.fixture(scope="module", params=["amd64", "arm64"])
def architecture(request):
    return request.param


@pytest.fixture(scope="module", params=["bookworm", "trixie"])
def root(request, architecture, tmp_path_factory):
    """Debian's essential packages, and the archive's programs in /usr/local."""
    directory = tmp_path_factory.mktemp(f"{request.param}-{architecture}")
    options = ("--variant=extract", "--include=?essential", f"--architectures={architecture}")
    subprocess.run(["mmdebstrap", "--quiet", *options, request.param, directory], check=True)
    assert not [*directory.rglob("libspdlog*"), *directory.rglob("libprotobuf*")]
    (archive,) = (REPOSITORY / "build/portable").glob(f"*-{architecture}.tar.gz")
    (directory / "usr/local").mkdir(exist_ok=True)
    run_tool("tar", "-xf", archive, "--strip-components=1", "-C", directory / "usr/local")
    shutil.copy(EMULATOR, directory / "usr/bin")
    yield directory
    shutil.rmtree(directory)


def test_ledger_node_and_client_run_the_main_job(root, architecture, tmp_path):
    def build_command(program, *arguments):
        launcher = [EMULATOR] if architecture == "arm64" else []
        words = [str(argument).replace(str(root), "") for argument in arguments]
        return [*ENTER_ROOT, str(root), *launcher, f"/usr/local/bin/{program}", *words]

    def run_command(*words):
        return run_json_command(build_command(*words)).require_success()

    # The other four nodes are those of this machine.
    with run_devnet(root / "net", 4) as devnet, ExitStack() as stack:
        node = prepare_extra_node(devnet, root)
        ledger = devnet.run_command("status")["ledger"]
        os.kill(ledger["pid"], signal.SIGTERM)
        wait_until(lambda: not devnet.run_command("status")["ledger"]["pid"], 30, "it stops")
        serve = ("serve", "--dir", ledger["directory"], "--listen", ledger["endpoint"])
        for words in (("larkspur-ledger", *serve), ("larkspur-node", *node.build_command()[1:])):
            stack.callback(Daemon(build_command(*words), tmp_path / f"{words[0]}.log").stop)
        wait_until(
            lambda: node.try_command("status").output.get("state") == "active", 300, "it joins"
        )

        client = ("larkspur", "--home", devnet.client.home)
        source = write_random_file(root / "clip.mov", 40 * MIB + 1000)
        saved = run_command(*client, "put", source, "--verify")
        assert saved["safe_to_erase"]
        assert node.try_command("status").output["stored_bytes"] > 40 * MIB
        run_command(*client, "get", saved["link"], root / "copy.mov")
        assert filecmp.cmp(source, root / "copy.mov", shallow=False)
        # An equal link shows equal parity, whose library is built for the portable programs.
        repeated = devnet.client.run_command("put", source)
        assert (repeated["link"], repeated["paid_amount"]) == (saved["link"], 0)

        host, port = ledger["endpoint"].split(":")
        (root / "etc/hosts").write_text(f"{host} ledger.test\n")
        administrator = ("larkspur-ledger", "--dir", ledger["directory"])
        run_command(*administrator, "check", "--connect", f"ledger.test:{port}")
        run_command(*administrator, "backup", root / "backup")
        with run_postgresql() as url:
            socket_directory = Path(url.partition("host=")[2])
            (socket_path,) = socket_directory.glob(".s.PGSQL.????")
            (root / socket_path.name).hardlink_to(socket_path)
            inner_url = url.replace(str(socket_directory), "/")
            run_command(
                "larkspur-ledger", "restore", "/backup", "--dir=/copy", "--database", inner_url
            )
