# An identical card became `NAME (2)`

**Found by:** an independent tester (a model), client.

**Symptom:** After `repair` had rewritten a project of release 0.1.0, a repeated `put --into` added its card again.

**Cause:** Cards were compared by the keys of their blocks, which depend on how the files' tails are packed.

**Fix:** If the keys differ but the totals agree, the trees are compared entry by entry: full pieces by key, tails by
content.

**Tests:** `GraftTest.RecognizesCardThatIsPackedDifferently`.
