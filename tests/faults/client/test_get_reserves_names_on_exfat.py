"""On exfat-fuse, `get` replaces no file that another program creates just before its rename."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

from harness.devnet import run_devnet
from harness.drive_image import mount_image
from harness.footage import write_random_file
from harness.programs import wait_until


def test_paused_get_overwrites_no_other_program_on_exfat(stack: ExitStack, directory: Path) -> None:
    client = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    ).client
    saved, other = (write_random_file(directory / name, 1000) for name in "ab")
    client.run_command("put", saved)
    output = stack.enter_context(mount_image(directory / "drive", "exfat")).mount_point / "clip.mov"
    (trace := directory / "trace").touch()
    tracer = ["strace", "-f", "-o", str(trace), "--trace=renameat"]
    tracer.append("--inject=renameat:delay_enter=2s")
    process = subprocess.Popen([*tracer, *client.build_command("get", "a", output)])
    wait_until(lambda: output.name in trace.read_text(), 60, "get is paused at its rename")
    other_status = subprocess.run(["dd", "conv=excl", f"if={other}", f"of={output}"]).returncode
    statuses = {other: other_status, saved: process.wait(60)}
    (winner,) = (path for path, status in statuses.items() if status == 0)
    assert output.read_bytes() == winner.read_bytes()
