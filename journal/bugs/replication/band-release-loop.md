# A nearly full node released and retook a band without end

**Found by** an independent tester (a model), storage.

**Symptom.** A node with 2 bands released one 18 times in 300 s.

**Cause.** Below 50% it took at least one band back, even if it had computed that none fits.

**Fix.** It takes a band only if it expects to stay below 70%. That alone would not do, because bands differ in size. So a release that
follows a retake also delays the next retake, by an hour at first and up to a week, unless the capacity grows by a quarter.

**Tests.** `BandRelease.IsNotUndoneAgainAndAgain`; `tests/faults/storage/test_nearly_full_node_keeps_stable_bands.py`.
