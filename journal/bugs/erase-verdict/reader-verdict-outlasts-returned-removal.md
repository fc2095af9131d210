# A reader got SAFE TO ERASE for a card that a returning removal then took

**Found by:** a lead from the fix for writers and owners (a model).

**Symptom:** After a restore without the log had lost an `rm`, and an owner had accepted that loss, a reader verified the card. The record returned, and no name led to the card.

**Cause:** What keeps such a card is a later entry. That was the verdict's own record, which a reader cannot write, and whose failure is only a warning.

**Fix:** While a lost record may return, a verdict writes an entry of its own, and is NOT CHECKED if it cannot.

**Cost:** Until that record returns, the team's readers get no erase verdict, and each other verdict writes one more record.

**Tests:** `test_returned_removal_takes_no_card_that_reader_verified.py`.
