# A signal removed bytes from the output

**Found by:** an independent tester (a model), client.

**Symptom:** After SIGTERM with a full pipe, stdout was not JSON.

**Cause:** stdio drops its buffer when a signal interrupts a write, and the report went on.

**Fix:** All three programs print their results with a write that resumes after a signal. After a real write
error, a list prints nothing more.

**Tests:** `tests/faults/client/test_json_output_survives_signal.py`.
