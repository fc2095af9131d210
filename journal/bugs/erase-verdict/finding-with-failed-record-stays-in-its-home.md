# Damage whose catalog record failed never reached other homes

**Found by:** a review of the findings of damage (a model).

**Symptom:** `verify` found a lost chunk and warned that its record had failed. The card's job stayed SAFE TO ERASE in its own home for good.

**Cause:** A finding had one attempt.

**Fix:** It is stored as pending, and the next `ls`, verification or review publishes the chunks that are still damaged. Each attempt has the same id, so a lost answer repeats no finding.

**Rejected:** Publishing each finding that lacks a record. That includes the one of a running `repair`, which could then not clear it. So the damage of an interrupted command still stays in its home.

**Cost:** Version 8 of `state.sqlite`. While a finding is pending and the ledger takes no record, those commands wait 10 s more.

**Tests:** `DamageTest.FindingWhoseRecordFails*`, `PendingFindingOmitsRepairedChunks`.

**Regression, from an independent tester (a model), damage:** A pending finding was published after another home's repair, and made the intact card DAMAGED there. Its chunks are now probed first.
Those that 4 s do not suffice for still count as damaged. Tests: `test_pending_finding_damages_no_repaired_card.py`, `DamageTest.PendingFindingOmitsChunksThatAnotherHomeHasRepaired`.

**Open:** `DamageTest.FindingOfInterruptedCommand*`, `DamageTest.UnprobedPendingFinding*`, and `test_finding_of_reader_reaches_owner`. A reader may not write a record, and dropping an unproved chunk could hide a loss.
