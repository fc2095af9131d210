# A node without bands never took one again

**Found by** an independent tester (a model), storage.

**Symptom.** After `positions` was lowered to the number that fitted, the node had no band for good.

**Cause.** The released count was subtracted from the new setting, and without bands all stored bytes counted as owed.

**Fix.** The state also has the setting from which bands were released, and a lower one removes those first. A node without bands tries one
whenever it is below 90%, with [backoff](band-release-loop.md).

**Cost.** `state/replication` has one more optional field, which 0.2.0 ignores.

**Tests.** `BandRelease.IsNotSubtractedFromALowerSetting` and `OfTheLastBandEndsOnceTheNetworkHasGrown`;
`tests/faults/storage/test_released_bands_return.py`.
