# `key rotate` reported a rotation that it had not made

**Found by:** an independent tester (a model), clients.

**Symptom:** With nodes down, it said that the old secret was disabled, wrote no kit, and a stolen home still paid.

**Cause:** The marker of an old rotation turned any unstored record into that message.

**Fix:** The command always writes the kit, and a resumed rotation says that copies since its first attempt still work.
See `bug-repeated-rotation-disables-kept-kit.md`.

**Tests:** `tests/faults/client/test_stale_marker_reports_no_false_rotation.py`.
