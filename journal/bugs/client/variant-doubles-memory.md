# A chunk that moved to another variant was in memory twice

**Found by:** the scenario `refused-quotes`. Both uploads at 100 Mbit/s exceeded 512 MiB, with 532 and 568.

**Cause:** A chunk whose group refuses or fails moves to another variant. The client replaced its bytes, but the sink kept variant 0 for a retry, and `ChunkWriter` kept it in a result that it had already delivered.
Both copies counted as one. In churn, chunks also avoid failing groups, so this may be a part of the 650 MiB of `full-scale`.

**Fix:** The sink keeps only the current variant, and converts it back for a retry. Rejected: charging the second copy, since the chunks that are already admitted can all move at once.

**Tests:** `ChunkMemoryTest.OtherVariantReplacesTheFirst`, and the scenario.
Afterwards it passed every check, with 437 MiB.
