# The pages showed an old listing during the daemon's own commit

**Found by:** a reviewer (a model), by reading.

**Symptom:** While a slow commit held the catalog, a listing lacked other computers' changes, and said that the ledger did not answer.

**Cause:** After 5 s without the catalog's lock, it took the last known state, as in an outage.

**Fix:** It asks the ledger, without the lock, whether the log has grown. If not, the index is current. Otherwise it waits for up to 45 s, and then fails with `busy`. Only a ledger that does not answer gives the last known state.

**Test:** `EditTest.ListingDuringSlowCommitIsCurrentOrFails`.
