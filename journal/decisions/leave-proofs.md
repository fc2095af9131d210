# The reads and the concurrency of `leave`

Release 0.3.0 asked all 7 other holders to prove each chunk, and used the first 5 answers. Siblings read 7.3 bytes per byte of the store.
Batches of 16 chunks ran one after another, and neighboring addresses have the same holders, so a few disks worked while the section idled.

**Five reads are the least that is safe.** The rule is five proved copies, and a holder can only prove what it reads. A sample of each copy would
miss a bad sector. Trusting a holder's last scrub would trust a claim up to 30 days old.

The verifier asks the 5 members, and a standby for each refusal or wrong digest. After 5 s it asks all. Without a memory of who caused such a hedge,
a slow holder would cost 5 s in every batch, because the cancelled call never counts as its failure; it is now asked last.
The deletion of surplus copies uses the same code.

Eight distant address ranges are proved concurrently. Pushes stay serial: one batch fills the uplink, and concurrent ones would make all targets look slow.

Simulated, 1,000 chunks on 7 nodes: `LeavingNode.HasFiveSiblingsReadEachChunk` requires 5.0 to 5.2 reads per chunk, and `ProvesBatchesConcurrently` 30 s where sequential batches need 50 s.
Both fail on release 0.3.0. The bound is now the leaver's own disk, which must read each chunk once.
