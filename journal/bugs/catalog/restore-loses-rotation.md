# A restore lost a confirmed rotation

**Found by** a review of the project's records (a model).

**Symptom.** If full nodes had refused the rotation's record, the new secret got `not_found` after a restore, and the replaced one
worked again.

**Cause.** Only the proof of that record told restored books of a rotation.

**Fix.** The change log has each rotation, with its record.

**Cost.** One kind of change, at most 100 per credited account. A rotation is still lost if no node has the record or the log, as
with nodes of 0.2.0.

**Refuted.** `ListEntries`, `PutEntry` and `Pay` take the key of a lost rotation for an empty account. But `put`, `put --dry-run`
and `repair --all` fail with `not_found`, and open no account, also before this fix. `wallet history` was [fixed
earlier](lost-rotation-empties-history.md).

**Tests.** `tests/faults/operators/test_restore_keeps_rotation.py`.
