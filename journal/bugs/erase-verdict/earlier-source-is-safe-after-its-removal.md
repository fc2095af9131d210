# The first of two sources was SAFE TO ERASE after another computer had removed it

**Found by:** an independent tester (a model), plain use.

**Symptom:** `rm` or `forget` finished while the second card was verified.

**Cause:** The last round repeated the challenges and the scan, but not the check of the catalog.

**Fix:** After all challenges the catalog is read again for each source. The last step of every verdict checks its name and its
card together.

**Tests:** `tests/faults/client/test_earlier_source_verdict_covers_catalog_change.py`;
`EraseVerdictTest.EarlierSourceThatIsForgottenMeanwhileIsNotSafe`.
