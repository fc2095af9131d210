# After a restore without the holders of a record, a name gives an older project

**Found by:** a reviewer (a model), by reading.

**Symptom:** After `reconcile --ignore-absent-nodes`, `ls` succeeded with the name from before a confirmed `rename`.

**Cause:** A restored ledger learns a record's address only from its holders, and a catalog without that address looked complete.

**Fix:** The ledger marks the nodes for which the administrator has ended the wait. While they can be a majority of a group and exceed a tenth, each catalog has one missing record, whose loss its owner can accept as any other.

**Rejected:** The predecessor's address in each proof: it does not reveal the last record, and it would block names for a record that was only ever stored as another variant.
Refusing for any three absent nodes: 30,000 nodes always lack that many, and a record's seven holders are all in an absent tenth with a chance of 1e-7.

**Cost:** In that state all names fail, until the nodes return or are revoked, or the account accepts the loss. A client of 0.4.0 ignores the new field.

**Remains:** A record that no scanned node has leaves no trace if at most a tenth of the nodes is absent (`TeamRecoveryTest.RecordWithoutTraceGivesNoOlderProject`, expected to fail).

**Tests:** `test_restore_without_holders_gives_no_older_project`. The first version needed a whole group to be absent, and a tester (a model) showed a record that only its three receipt holders had
(`test_restore_without_receipt_holders_gives_no_older_project`).
