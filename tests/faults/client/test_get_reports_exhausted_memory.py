"""Under any limit on memory, `get LINK` must succeed or print an error, and never crash.

Which allocation fails first depends on the limit, so the test tries many. Small thread stacks keep
the range short.
"""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file

KIB = 1024
STACK_SIZE = 256 * KIB
LIMITS = range(2 * MIB, 18 * MIB, 16 * KIB)


def test_get_reports_exhausted_memory(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    write_random_file(directory / "card/clip.mov", 2 * MIB)
    for index in range(20):
        write_random_file(directory / f"card/metadata/{index}.xml", 5000)
    link = devnet.client.run_command("put", directory / "card")["link"]

    def run_get(limit):
        output_directory = directory / f"output-{limit}"
        data_limit = limit + (1024 * MIB if IS_CONTROL else 0)
        launcher = ["prlimit", f"--data={data_limit}", f"--stack={STACK_SIZE}"]
        command = devnet.client.build_command("get", link, output_directory, "--json")
        process = subprocess.run([*launcher, *command], capture_output=True, timeout=120)
        shutil.rmtree(output_directory, ignore_errors=True)
        return process

    with ThreadPoolExecutor(3) as pool:
        processes = list(pool.map(run_get, LIMITS))

    require_condition(any(process.returncode == 0 for process in processes), "a limit suffices")
    crashes = [
        (limit // KIB, -process.returncode, process.stderr.decode(errors="replace")[-70:].strip())
        for limit, process in zip(LIMITS, processes, strict=False)
        if process.returncode < 0
    ]
    assert_no_bug(
        crashes,
        f"a signal ended {len(crashes)} of {len(LIMITS)} runs (KiB, signal, message): {crashes}",
    )
