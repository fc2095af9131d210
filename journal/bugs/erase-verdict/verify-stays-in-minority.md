# `verify` counts only the copies in a partition's minority (open)

**Found by** an independent tester (a model), membership.

**Symptom.** With the three bootstrap nodes cut off from five others, `verify --source` said `under_replicated` of chunks with 8 copies, in 3 of 4 runs.

**Cause**, by reading. The prober looks for omitted nodes only if it finds no holder at all.

**Fix.** None was tried. It should also look when it finds fewer than a group.

**Test.** `tests/faults/membership/test_verify_counts_copies_in_majority.py`.
