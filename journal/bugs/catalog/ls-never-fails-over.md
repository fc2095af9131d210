# `ls` never reached the second ledger host

**Found by:** an independent tester (a model), operators.

**Symptom:** With the first host off, each listing gave up after 5 s.

**Cause:** An attempt on one endpoint took 10 s, and each process starts with the first.

**Fix:** If no connection exists after 1.5 s, every ledger call also tries the other endpoints and the host's
next address.

**Tests:** `tests/faults/operators/test_ls_fails_over_to_second_ledger.py`.

**Rejected:** The first version did not hedge once any endpoint was connected, so a call stayed on the dead
host if a concurrent one had just reached the other.
