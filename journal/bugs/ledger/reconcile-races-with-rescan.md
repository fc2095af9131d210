# `reconcile` failed right after a rollback

**Found by** the model test.

**Symptom.** "only 0 of 7 nodes have listed their proofs", with all nodes up.

**Cause.** A snapshot from the week after a restore starts a rescan. Those scans did not count for the new restore, but kept its own from starting.

**Fix.** Running scans are keyed by the restore too.

**Tests.** `ModelTest`.
