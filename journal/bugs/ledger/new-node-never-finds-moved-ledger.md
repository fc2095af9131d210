# A new node never found a moved ledger

**Found by:** an independent tester (a model), operators.

**Symptom:** With the network file of its invitation, `larkspur-node init` ended with `ledger_unavailable`.

**Cause:** Registration used neither the bootstrap nodes nor `state/network`.

**Fix:** Each attempt to register, and a repeated `init`, first apply the stored file and ask for a newer one.

**Tests:** `test_new_node_finds_moved_ledger.py` in `tests/faults`.
