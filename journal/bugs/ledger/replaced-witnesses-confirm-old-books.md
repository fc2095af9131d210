# Replaced witnesses allowed a second payout

**Found by** an independent tester (a model), operators.

**Symptom.** After a rollback, 400,000 units of earnings were paid out twice.

**Cause.** Any answer in the life of a process allowed the replacement of a witness, so an absent majority was replaced without learning of it.

**Fix.** The replacement needs a majority in the current round, and then stores a checkpoint on the old witnesses too. A snapshot with the old set lacks it.

**Cost.** If half of the witnesses leave at once for good, payouts need `reconcile --ignore-absent-nodes`, which the error names. The same holds once half of all nodes that a network under 8 nodes has had are gone; so departed witnesses do not block payouts for ever, as was suspected.

**Tests.** `tests/faults/operators/test_old_database_pays_no_earnings_twice.py`, `WitnessesTest.AbsentMajorityIsNotReplacedByOtherNodes`, `WitnessesTest.AdministratorCanIgnoreAbsentWitnesses`.
