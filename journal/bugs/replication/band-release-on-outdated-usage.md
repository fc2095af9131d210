# A node released a band although its disk had space again

**Found by** the simulator's campaign of 0.4.0: `random-parameters --seed 8894`.

**Cause.** The node computed how many bands to release, and then asked its peers for 2 s. The space returned meanwhile. The release also recorded the new capacity, so no growth was left to end it early, and it lasted an hour.

**Fix.** It computes the number again after the peers have answered.

**Test.** `BandRelease.IsDroppedIfSpaceReturnsWhileThePeersAreAsked`.
