# The administrator's commands miss a moved ledger

**Found by:** a review of a related fix (a model).

**Symptom and cause:** on another machine they dial the endpoint in their own network file, and do not ask the bootstrap nodes for a newer one.

**Fix:** none has been tried yet.

**Tests:** `tests/faults/operators/test_remote_administrator_misses_moved_ledger.py`, which is expected to fail.
