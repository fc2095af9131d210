# No verdict of `leave` can cover bytes that decay unread

The known issue: after a node has left, all other copies of one chunk decay, and the node still says "safe to switch off". Its test required a withdrawal within 50 s.

**No program can do that.** Take two histories that are equal up to the verdict. In one, the sectors of one chunk then decay on five disks. Decay changes no
metadata, so every system call and message is the same in both until a holder reads that chunk. A program that answers differently within a time `T`, for any chunk,
must therefore read every chunk once per `T`. For 2.4 TB and 50 s that is 48 GB/s on the leaver's disk, which supplies the bytes that proofs are checked against,
and five times that among the holders. The same decay one second after the node is switched off is beyond any verdict. It is the ordinary risk of five copies, which the scrubbers bound.

**What is possible** is a bound. The sample of each check was random, so no time guaranteed that it reached a given chunk. It is now a cyclic sweep of 16 chunks per check,
at the same cost. Such decay is found within one sweep (30 s per 16 chunks) or one pass of a holder's scrubber (30 days), whichever is shorter.

**Rejected.** Proving the store continuously shortens the bound to about half a day for 2.4 TB, but keeps five siblings' worth of disks busy for as long as a departed node is left running.

The case is now a documented limit. `LeaveVerdict.IsWithdrawnWithinOneSweepForCorruptionThatNoHolderHasRead` requires the bound. With its seed, the random sample passes it too.
