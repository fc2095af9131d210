# A payout that a force had overtaken was confirmed

**Found by** a developer (a model), as a remainder of [the order of files](force-erases-last-payout-number.md). The test for it showed a second, wider cause.

**Symptom.** A ledger paused before it sent its payout's file. A copy was forced onto other replicas, reconciled, and paid the same earnings. The first ledger then confirmed its payout too.

**Cause.** An exchange asks for the node's sequence number, and then sends its own file. It ignored the second answer, which had the other copy's newer file.
And if that copy had not yet published its payout, the first one's file erased that of the force, so that neither could see the other.

**Fix.** The second answer counts. A node also keeps a displaced file with a later force, and returns it. The ledger publishes that force again, which ends its own term.
At a node in both polls, either the force came first, and the old ledger learns of it, or the payout, and the forced copy learns of that before its own.

**Rejected.** Another order of the files. With one register that keeps only its maximum, a paused writer can always overwrite all traces of the other, or be hidden by them.

**Cost.** One added wire field, which has a second file until the force is published again. Nodes of 0.4.0 keep no such file, and a restart forgets it.

**Tests.** `PayoutDuringForceTest.*`.
