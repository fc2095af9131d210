"""Regression (P2): `get` succeeds with a file of mostly zeros if its partial file is removed
meanwhile.

In the control, the partial file is not removed.
"""

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until

CLIP_SIZE = 60 * MIB


def test_get_detects_removed_partial_file(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    clip = write_random_file(directory / "clip.mov", CLIP_SIZE)
    link = devnet.client.run_command("put", clip)["link"]
    output_path = directory / "edit/clip.mov"
    output_path.parent.mkdir()
    process = devnet.client.start_command("get", link, output_path, "--bwlimit", "5M")

    def list_started_files():
        paths = output_path.parent.glob(".larkspur-partial-*")
        return [path for path in paths if path.stat().st_blocks * 512 >= CLIP_SIZE // 3]

    partial_path = wait_until(list_started_files, 120, "a third of the clip is written")[0]
    require_condition(process.poll() is None, "get is still running")
    if not IS_CONTROL:
        partial_path.unlink()
    process.communicate(timeout=300)
    if not output_path.exists():
        assert_no_bug(
            process.returncode == 0, f"exit status {process.returncode}, and no output file"
        )
        return
    expected, actual = clip.read_bytes(), output_path.read_bytes()
    wrong_count = sum(
        actual[offset : offset + MIB] != expected[offset : offset + MIB]
        for offset in range(0, CLIP_SIZE, MIB)
    )
    assert_no_bug(
        wrong_count > 0,
        f"exit status {process.returncode}; {wrong_count} of {CLIP_SIZE // MIB} MiB of clip.mov "
        f"differ",
    )
