# The administrator's commands missed a moved ledger

**Found by** a review of a related fix (a model).

**Symptom.** On another machine they needed `--connect`.

**Cause.** They dialled only the endpoint in their own network file.

**Fix.** After 2 s without an answer they ask the bootstrap nodes for a newer file, unless `--connect` is given.

**Cost.** The file is not stored, so each such command takes 2 s longer.

**Tests.** `tests/faults/operators/test_remote_administrator_finds_moved_ledger.py`.
