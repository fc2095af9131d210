# The commands of a hook outlived its timeout

**Found by:** an independent tester (a model), review.

**Symptom:** A blocked program ran on after 10 minutes, and a shell that trapped SIGTERM blocked all later hooks. On Windows,
`%NAME%` let a file name run a command.

**Cause:** One SIGTERM went to the shell alone, and the daemon then waited without a limit.

**Fix:** The hook and the ledger's alert command share `run_shell_command`, which kills the process group or job object when it is
cancelled. For cmd.exe, `%LARKSPUR_NAME%` becomes `!LARKSPUR_NAME!`; a refusal would have kept an installed daemon from starting.

**Tests:** `test_completion_hook_ends_after_timeout.py`, `JobRunTest.HookEnds*`, `CompletionHookTest`. The Windows code has not
been run.

**Follow-up:** A second tester (a model) found that `timeout` escapes into a process group of its own. All groups of the hook's session are now killed:
`test_stopped_daemon_ends_hook_below_timeout.py`. A program that starts a session of its own still runs on.
