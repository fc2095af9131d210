# Full members keep their ranks while a few peers are almost empty

**Found by:** an independent tester (a model), core.

**Symptom:** After 14 of 34 small nodes died, half of the chunks stayed without 5 member copies, while two large nodes were 0.1% full. All had 16 bands, as on a test network;
elsewhere the bands follow the capacity and the uplink.

**Cause:** A node releases a band only if a third of its peers have spare space.

**Failed attempts:** Release if any sampled peer has space. Simulated with 600 chunks, where 219 member copies are missing without a change:

| Variant | Missing after 10 minutes |
|---|---|
| Only nodes without room, or all from 90% | 1,416; most nodes lose all bands |
| One band at a time and without the [cascade](band-release-cascades.md), down to 1, 4 or 8 bands | 1,343, 1,383, 1,207 |

Nine tenths of a released band go to other full nodes. Those cannot store it, so nobody gets five proofs or deletes anything, and each release makes more groups incomplete.
The conclusion that a fix needs another ranking, or fewer than five proofs, was wrong.

**Fix:** Five proofs are still needed, but a node without room that has released bands also accepts those of surplus copies on active nodes. The lock keeps five copies, whoever has them.
If the sampled peers' mean spare space is a quarter of its capacity, it releases bands down to an eighth.

| Each row adds | Missing member copies |
|---|---|
| The proofs of surplus copies, and that rule | not complete after 10 minutes; `DoesNotCascade` fails, since nodes that have just deleted report space |
| A node reports no space for 10 minutes after a release, and counts the member copies that it lacks as required | 968 after 150 s, **0 after 240 s**, with 3 or 4 bands each |

**Cost:** 5,419 transfers for 600 chunks, and groups are less complete meanwhile than without it. With real stores that takes days, so it is a last resort for nodes without any room.
One peer's false `spare_bytes` can start it among such nodes.

**Tests:** `BandReleaseAmongFullNodes.UsesTwoEmptyNodes`.
