# One subnet held two copies of a chunk

**Found by:** a review of the project's records (a model).

**Symptom:** A dialable node and a node behind a NAT pool, both in one /24, held and signed the same chunks.

**Cause:** The pool made the /16 a failure domain, and domains were compared for equality.

**Fix:** Both rankings skip a node whose domain overlaps that of a nearer ranked node. Overlap is not transitive, so a node that
ranks itself against a pool now ranks its whole table again.

**Cost:** Where a pool ranks before all other nodes of its /16, none of them holds the chunk, so a network within one /16 cannot
save those addresses, and an upload moves to another variant. Programs of 0.2.0 rank such groups differently.

**Tests:** `tests/faults/membership/test_one_subnet_holds_one_copy.py`;
`SlotRanking.AnAddressPoolAndItsSubnetsExcludeEachOther`.
