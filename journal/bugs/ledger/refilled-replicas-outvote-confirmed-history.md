# Two refilled replicas outvoted a confirmed deposit

**Found by** `accounts-campaign`, in seed 8053 of 10,000.

**Symptom.** A deposit was confirmed by four of five replicas. Two of those lost their disks, and the database went back in time. The next term counted as a restore, and lacked the deposit, although two replicas still had it.

**Cause.** A second process on that database had not yet read the deposit's entries, so it did not notice the rollback. It wrote two other entries in the same term, and refilled the empty replicas with them.
The election saw two histories with two holders each, could exclude neither, and took the database's.

**Fix.** A replica that started empty has helped to commit nothing that it holds. So the election compares the holders that have kept their disks first, then the admitted ones, and only then all.

**Wrong guess.** That the election had not waited for the replica with the deposit. All five had voted.

**What no election can decide.** A tester (a model) read the mirror case: three replicas confirm a history, two of them are erased and refilled with it, and the other two have an unconfirmed one. The majority of holders was right there, and the new rule is wrong.
But all disks are then as if those two and an erased one had confirmed the second history. So the term counts as a restore, and `FiveReplicasTest.RefilledReplicasKeepHistoryThatTheyConfirmed` is expected to fail.
The new rule needs the fewest lost copies to explain its choice: one there, against two.
Comparing the admitted holders first would pass both tests, but only moves the loss: the same five disks result if the two restarted replicas and an erased one have confirmed the other history, and the running replica has missed it.

**Cost.** That case.

**Tests.** `FiveReplicasTest.RefilledReplicasOutvoteNoConfirmedHistory`, `RefilledReplicas/ModelTest.*`.

**Later.** With [one writer per term](../../decisions/ledger-one-writer.md), no replica gets a second history. That removed this rule and its cost, and `SecondHistoryTest.*` replaced the two unit tests.
