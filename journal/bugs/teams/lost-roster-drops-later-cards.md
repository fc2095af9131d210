# The remedy for a lost roster drops every card since the last removal

**Found by:** an independent tester (a model), teams.

**Symptom:** After `unfreeze` and the repeated removal, `find` lacked a card that was SAFE TO ERASE, and the returning homes overwrote its secret.

**Cause:** Secrets existed only in the current roster, and an undecryptable record counted as rejected.

**Fix:** A home retires a roster whose secrets its successor lacks, also at `team join` and at a removal, and passes a needed secret on in a key record. Until then such a record blocks all names. Where 0.4.0 has destroyed the secret, `ls` now reports the records.

**Cost:** A writer whose undecryptable record is the first of a generation blocks names until an owner accepts its loss.

**Rejected:** Trying a published key on any record. A writer could insert a version into the past by publishing its key later.

**Test:** `test_unfrozen_team_keeps_cards_of_lost_roster`, `TeamRecoveryTest.HomePassesOnSecretOfLostRoster`, `VersionThatReturnsAfterAcceptedLossTakesNoName`.
