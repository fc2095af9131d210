# A node that had just restarted sent an upload to nodes that are no holders

**Found by** the simulator's campaign of 0.4.0: `random-parameters --seed 2390` and `restarted-relays --seed 8511`.

**Cause.** Traced on the code of 0.4.0, since later changes had shifted both seeds. A client chose a coordinator that had restarted with an empty disk seconds before. A coordinator outside the group
needs a complete view, but this one did not know that it was outside: with no peer in its table, it ranked itself first. It stored the chunk, and forwarded it to the nearest nodes that it had admitted so far.

**Why it looked rare.** The check `Recipients` excused every transfer that a client marked as transit, even if the coordinator then stored the chunk. It now checks such a coordinator as a recipient,
and failed on 4 of 60 seeds of `restarted-relays`. It still excuses a coordinator of the section that stores nothing, and a night member, since the design allows both.

**Fix.** A node forwards no upload until its view is complete.

**Cost.** For those seconds it answers `syncing`, and the client takes another coordinator.

**Tests.** `NodeTest.ANodeWithAnIncompleteViewCoordinatesNoUpload`, `CheckerTest.AnOutsiderThatStoresAChunkInTransitFails`.
