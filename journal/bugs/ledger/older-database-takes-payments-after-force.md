# An older database took payments after a force, among nodes that knew of it

**Found by** a review of the project's records (a model).

**Cause.** Only a census exchanged the network file, and the first one takes minutes at 30,000 nodes. Until then lookups priced the payments, and the dropped replicas confirmed them.

**Fix.** Without a census, a process exchanges the file with a random group before its first payment.

**Rejected.** The poll of a deposit. It would stop uploads whenever two thirds of the 64 oldest nodes are absent, and on the smaller side of every partition.

**What remains.** Nodes that have not heard of the force look like any partition. A database that has never seen a node verifies no group, and so exchanges no file.
A second look found no way to tell: the ledger and all that it reaches are in the same state as without the force. Refusing there would stop the uploads of a network of 8 whenever two nodes without the log are off.
`ForcedSetTest.OlderBackupTakesNoPaymentAmongUninformedNodes` is expected to fail.

**Test.** `ForcedSetTest.OlderBackupTakesNoPaymentBeforeItsFirstCensus`. Its first form passed without the fix, since a small network's census is quicker than an election.
