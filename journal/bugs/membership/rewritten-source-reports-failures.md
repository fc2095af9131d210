# A node behind a source-rewriting port gave others wrong answers

**Found by:** reading each use of a caller's observed address (a model).

**Cause:** Behind a container's published port, every caller seems to come from the gateway. Such a node told a self-check `WRONG_ADDRESS`,
which counts as a failed dial. As a relay, it gave a relayed node the gateway as its public address, and as the destination of each dial-back.

**Fix:** `is_rewritten_source`: an observed address of a narrower scope than the observer's own says nothing. The self-check gets
`INCONCLUSIVE`, and relayed nodes choose other relays. The node still dials as a witness when another server names the address.

**Rejected:** Dialling the address that the caller claims would let one node aim dials at any host.

**Tests:** `RewrittenSourceTest.*`.
