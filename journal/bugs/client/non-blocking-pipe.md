# `put -` failed on a non-blocking pipe

**Found by** an independent tester (a model), connectors.

**Symptom.** The report was that `cat` fails with `io_error` if another process has made its pipe
non-blocking. Output had been corrected by the time of this fix; input still had the mistake.

**Cause.** `EAGAIN` was taken for a failure.

**Fix.** A read waits for the pipe, as a write does.

**Tests.** `tests/system/test_client_pipes.py`, for both directions.
