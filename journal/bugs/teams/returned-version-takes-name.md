# A version that returns after a restore takes the name from a later one

**Found by:** a reviewer (a model), by reading.

**Symptom:** `get Film` succeeded without a confirmed card, which was in `Film (2)`.

**Cause:** The replay orders by sequence, and the returned record was the first to replace the common base.

**Fix:** The ledger appends a record that says when lost ones have returned. A version is detached if another has replaced its base before that.

**Rejected:** Giving the name to the later of two versions. A writer could then hide cards by building on an old link.

**Test:** `TeamRecoveryTest.ReturnedVersionTakesNoNameFromLaterOne`, `ReturnedVersionWithoutRivalContinuesProject`.
