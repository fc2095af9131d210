# Full members keep their ranks while a few peers are almost empty (open)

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
A fix needs a ranking that skips full nodes, which changes the protocol, or deletions with fewer than five proofs. Until then, add nodes until a third have space.

**Tests:** `BandReleaseAmongFullNodes.UsesTwoEmptyNodes` is an expected failure.
