# A second restore dropped a freeze

**Found by** an independent tester (a model), operators.

**Symptom.** Restored books took deposits while the nodes were down, and caught up. After another restore a frozen
account could spend.

**Cause.** The books had counted past the nodes' checkpoint. They adopted it, and then overwrote it with their own from
before the adoption.

**Fix.** If the own checkpoint would replace the adopted one, the ledger first creates a new one. Other exchanges wait
for that. This covers the payout number and revoked invitations too.

**Cost.** One more commit in that case.

**Tests.** `WitnessesTest.FreezeOfUnknownAccountSurvivesRestoresThatCountPastTheNodes`,
`tests/faults/operators/test_second_restore_keeps_freeze.py`.
