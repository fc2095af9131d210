# After a restore without the holders of a record, a name gives an older project

**Found by:** a reviewer (a model), by reading.

**Symptom:** After `reconcile --ignore-absent-nodes`, `ls` succeeded with the name from before a confirmed `rename`.

**Cause:** A restored ledger learns a record's address only from its holders, and a catalog without that address looked complete.

**Fix:** The ledger marks the nodes for which the administrator has ended the wait. While they can be a majority of a group and exceed a tenth, each catalog has one missing record, whose loss its owner can accept as any other.

**Rejected:** The predecessor's address in each proof: it does not reveal the last record, and it would block names for a record that was only ever stored as another variant.
Refusing for any three absent nodes: 30,000 nodes always lack that many, and a record's seven holders are all in an absent tenth with a chance of 1e-7.

**Cost:** In that state all names fail, until the nodes return or are revoked, or the account accepts the loss. A client of 0.4.0 ignores the new field.

**Remains:** A record that no scanned node has leaves no trace if at most a tenth of the nodes is absent (`TeamRecoveryTest.RecordWithoutTraceGivesNoOlderProject`, expected to fail).

**Why no fix is possible:** Once the log and every reachable copy of a record are gone, the ledger and the nodes are as they would be without that change, and only its author's home differs. A `rename` leaves nothing else.
An addition leaves payments, but so does each upload that the disaster has interrupted, and refusing its account's names would keep it from resuming. A second chunk as a witness only raises the number of copies that must be lost.
What remains is to refuse all names after each such restore, although a kit is promised to list its uploads then. The author's next command returns the record, and no card is dropped meanwhile.

**Tests:** `test_restore_without_holders_gives_no_older_project`. The first version needed a whole group to be absent, and a tester (a model) showed a record that only its three receipt holders had
(`test_restore_without_receipt_holders_gives_no_older_project`).
