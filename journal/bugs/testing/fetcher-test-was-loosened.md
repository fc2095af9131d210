# A test of slow sources had been loosened twice

**Found by** a review of the project's records (a model).

**Symptom.** `Fetcher.ANodeWithSlowTransfersServesOnlyChunksWithoutAnotherSource` allowed 90 s in place of 30, and had six nodes in place of
five.

**Cause.** Both changes came with changes of the fetcher, and gave no reason.

**Fix.** The limit is 30 s again, with five nodes and with six. The product meets it unchanged.

**Tests.** That test.
