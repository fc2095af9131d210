# A partition never healed if the nodes restarted during it

**Found by:** an independent tester (a model), membership.

**Symptom:** With the bootstrap nodes dead, two networks remained.

**Cause:** The evicted peers that a node keeps dialling were only in memory, and one error that was not temporary
removed a peer.

**Fix:** The routing state stores them, and after a start the stored contacts of the section are retried too. Only an
answer, a revocation or 256 later evictions remove one.

**Cost:** An added field of up to 256 records in `state/routing`. It is a hint that older programs ignore, so the
version stays 2.

**Tests:** `tests/faults/membership/test_partition_heals_after_restarts.py`,
`LivenessTest.PartitionHealsAfterRestartsWithoutABootstrapNode`.
