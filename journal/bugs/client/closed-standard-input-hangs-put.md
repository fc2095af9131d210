# `put -` with a closed standard input never ended

**Found by:** an independent tester (a model), review.

**Symptom:** It read the event loop's own descriptor.

**Cause:** Nothing reserved the descriptors 0 to 2.

**Fix:** Each program opens `/dev/null` on the closed ones, in the direction that makes their use fail.

**Tests:** `tests/faults/client/test_put_fails_on_closed_standard_input.py`.
