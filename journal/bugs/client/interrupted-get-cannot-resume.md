# A `get` that was stopped at its end could not be repeated

**Found by:** an independent tester (a model), history.

**Symptom:** Status 75 was followed by `already_exists`.

**Cause:** The last rename, or the removal of the staging directory, went on after the signal and left no mark of an
unfinished run.

**Fix:** Everything is synced before that step. A signal during it waits up to 60 s, so the command succeeds. After
SIGKILL at that moment the output is complete, and `--update` confirms it.

Random signals showed a gap in the first fix: the handler went with the command, so a signal just before the report
killed the process. It now stays until the exit.

**Tests:** `tests/faults/client/test_get_resumes_after_interrupted_sync.py`.
