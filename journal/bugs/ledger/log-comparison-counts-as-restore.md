# After one restore, a restart could count as another

**Found by** `accounts-campaign`, once `TwoCopiesTest` bounded the restores again: in about one seed of 300.

**Symptom.** Payouts were frozen and invitations expired, although one replica or the database had failed alone.

**Cause.** The search for two logs' common prefix takes several reads. If the replica was erased or the database rolled back between them, the prefix ended before the earlier restore,
and the replica seemed to have the history of another one.

**Fix.** Before that counts, the replica must be unchanged, and the outbox must lack the next entry in the same transaction. Otherwise the comparison starts again.

**Test.** `NeedlessRestore/ModelTest.*`.

**A later failure.** The campaign after this fix had one failure in 8,789 seeds. Its log was deleted before it was read. A second run found it: [seed 8053](refilled-replicas-outvote-confirmed-history.md).

**Another one.** Seed 4730 had [a different cause](markers-start-second-history.md).
