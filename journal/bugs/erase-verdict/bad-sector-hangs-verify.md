# One read error made a verification hang

**Found by:** an independent tester (a model), client.

**Symptom:** `put --verify` stayed at "comparing" for ever.

**Cause:** The hasher takes a file's pieces in order. Those behind the failed one waited for it, and the comparison
waited for them.

**Fix:** The first error is the result of the comparison, and cancels the rest, as in the writer and in `get`. Reading
the other waits of the archive and MHL modules found none that an error leaves unanswered.

**Tests:** `tests/faults/client/test_verify_ends_on_bad_sector.py`,
`RestoreTest.ComparisonEndsAtAnErrorWhileOtherPiecesWait`.
