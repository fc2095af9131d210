"""Isolates a run on one machine from the machine's network and processes."""

import os
import sys
from collections.abc import Callable

MARKER_VARIABLE = "TESTBED_IN_NAMESPACE"

UNSHARE_COMMAND = ("unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc")
"""With a PID namespace, the kernel ends every process of the run when the runner exits."""


def enter_private_namespaces(prepare: Callable[[], dict[str, str]] = dict) -> None:
    """Executes the current command again in new namespaces, and returns only inside them.

    `prepare` is called only outside them, and returns additional environment variables.
    """
    if os.environ.pop(MARKER_VARIABLE, None) is None:
        environment = os.environ | prepare() | {MARKER_VARIABLE: "1"}
        command = [*UNSHARE_COMMAND, sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, environment)
