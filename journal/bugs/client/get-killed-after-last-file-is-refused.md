# A `get` that was killed after its last step is refused when repeated

**Found by:** an independent tester (a model).

**Symptom:** The repetition fails with `already_exists`. The output is complete.

**Cause:** The last step removes the staging area, so the output then equals that of a `get` that has succeeded.

**Fix:** None; `--update` confirms the output. A later removal only moves the interval, because no removal is atomic
with the exit (see `bug-interrupted-get-cannot-resume.md`). Closing it would need every `get` to read and accept an
equal existing output, which today is always refused. That was not tried.

**Tests:** `tests/faults/client/test_get_killed_after_last_file_resumes.py`.
