# Two refilled replicas outvoted a confirmed deposit

**Found by** `accounts-campaign`, in seed 8053 of 10,000.

**Symptom.** A deposit was confirmed by four of five replicas. Two of those lost their disks, and the database went back in time. The next term counted as a restore, and lacked the deposit, although two replicas still had it.

**Cause.** A second process on that database had not yet read the deposit's entries, so it did not notice the rollback. It wrote two other entries in the same term, and refilled the empty replicas with them.
The election saw two histories with two holders each, could exclude neither, and took the database's.

**Fix.** A replica that started empty has helped to commit nothing that it holds. So the election compares the holders that have kept their disks first, then the admitted ones, and only then all.

**Wrong guess.** That the election had not waited for the replica with the deposit. All five had voted.

**What no election can decide.** If as many replicas with intact disks hold each history, either may be the confirmed one, depending on what the erased disks had. The states are equal, so the term counts as a restore.

**Cost.** None.

**Tests.** `FiveReplicasTest.RefilledReplicasOutvoteNoConfirmedHistory`, `RefilledReplicas/ModelTest.*`.
