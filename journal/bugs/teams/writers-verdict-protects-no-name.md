# An owner's `put --verify` can call a card unverified that a writer has verified

**Found by:** a reviewer (a model), by reading.

**Symptom:** The card could lose its name.

**Cause:** `was_safe_to_erase` ignored `writer_reports_safe_to_erase`.

**Fix:** It counts both.

**Test:** `TeamOutageTest.WritersVerdictProtectsNameOfCard`.
