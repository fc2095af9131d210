# A removal that returns after a restore takes a card that was verified since

**Found by:** an independent tester (a model), teams.

**Symptom:** No name led to a card that was SAFE TO ERASE.

**Cause:** A verdict kept a replaced link listed only against a `forget`. A repeated `put` wrote nothing at all, and after a loss without a trace an entry's revision did not exceed the lost ones.

**Fix:** An entry that is later than a removal which has replaced its link keeps that link listed; a writer's gets a free name. A repeated `put` fails while a record is missing, and writes an entry after its loss was accepted. All revisions follow the ledger's clock, which each answer now carries.

**Cost:** The project is then listed twice, also if the removal concerns another card.

**Test:** `test_returned_removal_keeps_later_verified_card`, `TeamRecoveryTest.ReturnedRemovalKeepsCardThatWasVerifiedSince`, `LostRecordsTest.MissingForgetFailsRepeatedPut`, `ReturningRemovalKeepsCardThatWasSavedAgain`, `EntryFollowsSeveralThatLedgerHasLostWithoutTrace`.
