"""C3: a `get` that is killed between its last step and its report succeeds when repeated.

The kill is at the first write to standard output. In the control, the repetition has --update.
"""

import subprocess

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import write_clips


def test_get_killed_after_last_file_resumes(stack, directory):
    client = start_network(stack, directory, 5).create_client("client", BALANCE)
    link = client.run_command("put", write_clips(directory / "card", "clip"))["link"]
    arguments = ("get", link, directory / "copy")
    report_path = directory / "report"
    tracer = ["strace", "-f", "-o", "/dev/null", f"--trace-path={report_path}"]
    tracer += ["-e", "inject=write,writev:signal=KILL"]
    with report_path.open("w") as report:
        command = [*tracer, *client.build_command(*arguments, "--json")]
        result = subprocess.run(command, stdout=report, timeout=120)
    require_condition(result.returncode == -9, "the first `get` is killed")
    assert (directory / "copy/clip").read_bytes() == (directory / "card/clip").read_bytes()
    outcome = client.try_command(*arguments, *(["--update"] if IS_CONTROL else []))
    assert_no_bug(outcome.get_error_code() == "already_exists", describe_outcome(outcome))
    outcome.require_success()
