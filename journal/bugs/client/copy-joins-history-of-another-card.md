# A card was copied into another card's history or directory

**Found by:** an independent tester (a model), drives.

**Symptom:** The clips of a copy were moved away. The next card went beside the remaining `ascmhl`, whose new generation marked
its intact clips as failed. Two commands at once could also merge two cards in an empty directory, or collide on a generation.

**Cause:** The check for another card ignored histories, and ran only before the copy.

**Fix:** `check_existing_copy` compares the history's sizes and hashes too. It runs again before the entries get their names,
under a lock on `DIR`, which also covers the generation.

**Cost:** Two more walks of an existing copy. Windows and NFS lock no directory, so there only the second check applies.

**Tests:** `tests/faults/client/test_copy_joins_no_history_of_another_card.py`;
`CopiedCardTest.LeftoverHistoryRefusesAnotherCard`, `CardThatTakesTheNameDuringTheCopyIsNotJoined`.
