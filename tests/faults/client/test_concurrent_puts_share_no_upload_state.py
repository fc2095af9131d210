"""Regression: a second `put` of a running upload does not get `busy`, and two `put -` mix their
costs.

In the control, the commands run one after another.
"""

import json
import subprocess

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file


def run_puts(client, argument_lists, input_paths, is_concurrent):
    """Runs one `put` for each item of `argument_lists`, and returns their JSON outputs."""
    processes = []
    for arguments, input_path in zip(argument_lists, input_paths, strict=False):
        command = client.build_command("put", *arguments, "--bwlimit", "4M", "--json")
        with input_path.open("rb") as stdin:
            processes.append(
                subprocess.Popen(
                    command, stdin=stdin, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
                )
            )
        if not is_concurrent:
            processes[-1].wait(120)
    return [json.loads(process.communicate(timeout=120)[0]) for process in processes]


def test_concurrent_puts_share_no_upload_state(stack, directory):
    devnet = stack.enter_context(
        run_devnet(directory / "network", 3, group_size=3, standby_count=0)
    )
    client = devnet.client
    clip = write_random_file(directory / "clip.mov", 16 * MIB)
    outputs = run_puts(client, [[clip]] * 2, [clip] * 2, not IS_CONTROL)
    sender_count = sum(output.get("sent_bytes", 0) > MIB for output in outputs)

    paths = [
        write_random_file(directory / "short", 8 * MIB),
        write_random_file(directory / "long", 24 * MIB),
    ]
    outputs = run_puts(
        client, [["-", "--name", path.name] for path in paths], paths, not IS_CONTROL
    )
    paid_amounts = [output.get("paid_amount") for output in outputs]
    costs = {entry["name"]: entry["cost"] for entry in client.run_command("ls")["entries"]}
    listed_costs = [costs.get(path.name) for path in paths]
    assert_no_bug(
        sender_count > 1 or listed_costs != paid_amounts,
        f"{sender_count} commands sent the same upload; "
        f"two streams paid {paid_amounts}, and `ls` shows the costs {listed_costs}",
    )
