# A joiner on a long path took its distance for overload

**Found by:** a review of the project's records (a model).

**Symptom:** In `slow-nodes-fail`, 12 nodes with round trips of 1 to 1.6 s were not active after 120 s. Two chunks
got a receipt of rank 5, eight copies were misplaced, and two healthy relayed nodes were each evicted by one distant peer.

**Cause:** The first dial to a peer was compared with the node's shortest dial to any peer. Five distant peers in a row
so counted as overload, which cut the joiner to 0.8 admissions a second, and made its peers pace their dials too.
Between two distant nodes, a dial-back also took nearly all 12 s of a ping.

**Fix:** A first dial is late only if the peer announces overload. The admission of a relayed node has a timeout that grows
with the own path, and a call keeps a quarter of its timeout after its dial-back.

**Cost:** A call to a relayed node can exceed its timeout by up to 5 s. A full uplink is noticed only by repeated dials.

**Tests:** scenario `slow-nodes-fail`, `PacedTransportTest.DistantPeersAmongConcurrentDialsAreNoOverload`.
