# Unreadable copies of a manifest detach an honest version

**Found by:** a reviewer (a model), by reading.

**Symptom:** The ledger attested a chunk as absent that its holders could not read for the moment.

**Cause:** A node answered a read error as it answers for a chunk that it lacks.

**Fix:** It gives the ledger `io_error`, which prevents the attestation. Audits count both answers alike.

**Test:** `TeamForgeryTest.UnreadableCopiesAreNotAttestedAsAbsent`.
