# Nodes that missed a payout confirmed old books

**Found by** an independent tester (a model), operators.

**Symptom.** After a rollback, with only two of seven nodes up, both absent during the last payout, the same earnings
were paid out again.

**Cause.** The ledger needed a majority of the nodes that a lookup returned, and a lookup omits those that are down.

**Fix.** The books record their witnesses. A payout needs a majority of them before it is recorded and again before it
is confirmed, so the two majorities intersect. The set changes only after a majority has answered, and an outage does
not shrink it. The confirmation of a new process counts them too. The online nodes of the books would not do, since the
first census overwrites them.

**Cost.** No payout while half of the witnesses are down; `reconcile --ignore-absent-nodes` drops those that are gone
for good. A new process needs three nodes of a network that has had four. One more table in format version 3.

**Tests.** `WitnessesTest.PayoutNeedsMajorityOfRecordedWitnesses`,
`WitnessesTest.AdministratorCanIgnoreAbsentWitnesses`, `tests/faults/operators/test_old_database_pays_no_earnings_twice.py`.
