# Beside nodes of release 0.4.0, both sides of a partition signed for one section

**Found by** an independent tester (a model), in a review of [the count by section](sectioned-minority-signs-receipts.md), which had caused it. It was never released.

**Symptom.** 10 current nodes of a section of 14 were cut off from the other 20 nodes of a shared table, which ran 0.4.0. Both sides attested, and 12 saved chunks had under 3 receipts of their close group.

**Cause.** The current nodes had most of the section, and the old ones most of the table. Each rule excludes the other side only if that side follows it too.

**Fix.** A peer counts as current once it has reported `is_in_majority`, which 0.4.0 never sends. If three other nodes are absent, a node also needs half of its table, by the ledger's count.

**Cost.** What a node knows of its peers' releases does not survive a restart. If it restarts during a partition, on the side with the minority of a shared table, it refuses, as 0.4.0 did.

**Test:** `tests/faults/membership/test_mixed_releases_attest_on_one_side.py`.
