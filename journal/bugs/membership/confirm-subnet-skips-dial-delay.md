# Anyone could make a whole section dial a node at once

**Found by:** a review of the project's records (a model).

**Symptom:** None was observed.

**Cause:** `ConfirmSubnet` nominated its record without the random delay of hearsay.

**Fix:** Only a relay that the admitted record of the caller names dials at once.

**Tests:** `RelayedNodeTest.StrangerCannotMakeTheSectionDialAtOnce`.

The test fails without the fix: 30 nodes answer at once instead of fewer than 8.
