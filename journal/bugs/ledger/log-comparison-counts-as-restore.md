# After one restore, a restart could count as another

**Found by** `accounts-campaign`, once `TwoCopiesTest` bounded the restores again: in about one seed of 300.

**Symptom.** Payouts were frozen and invitations expired, although one replica or the database had failed alone.

**Cause.** The search for two logs' common prefix takes several reads. If the replica was erased or the database rolled back between them, the prefix ended before the earlier restore,
and the replica seemed to have the history of another one.

**Fix.** Before that counts, the replica must be unchanged, and the outbox must lack the next entry in the same transaction. Otherwise the comparison starts again.

**Test.** `NeedlessRestore/ModelTest.*`.

**Open.** The campaign after this fix had one failure in 8,789 seeds, after the first 5,725 had passed. Its log was deleted before it was read, so it may be another needless restore, or worse.

A second run found it: seed 8053, with five replicas. A deposit is confirmed. Then one replica loses its disk, another returns with an old one, and the database goes back in time.
The next term counts as a restore, as it must, but lacks the deposit. Not yet known: whether a third replica still had it, so that waiting for all five would have kept it. Test: `test_deposit_survives_empty_and_old_replica`, an expected failure.
