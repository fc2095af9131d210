# A change after a cancelled validation forks a project

**Found by:** a reviewer (a model), by reading.

**Symptom:** The change passed its compare-and-swap with an earlier link.

**Cause:** The cursor had advanced, but not the index.

**Fix:** Each change updates the index first.

**Test:** `TeamOutageTest.ChangeAfterCancelledValidationForksNoProject`.
