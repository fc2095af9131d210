# A replica with part of an upgrade's snapshot replaced the database

**Found by** reading (a model), and reproduced in a unit test.

**Symptom.** The first set was created from a replica's longer log of term 0, which undid the database's own snapshot. A ledger that lost its database while it sent the
snapshot, and converted its backup again, would lack the earnings pages that had not arrived.

**Cause.** Logs of one term were ranked by their length, and the snapshot precedes the first term.

**Fix.** A replica's log without a term is no candidate. Nothing in it was committed.

**Test.** `LogWriterTest.PartOfSnapshotOnReplicaReplacesNoDatabase`. It was not shown on the real programs.
