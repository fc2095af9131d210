# A renamed copy duplicated a numbered card

**Found by:** an independent tester (a model), client.

**Symptom:** A repeated `put` added `Untitled (2)` again as `Untitled`, for two chunks (a regression).

**Cause:** The search for an equal copy ended at the first free number, and a rename leaves one.

**Fix:** It passes over one free number for each renamed copy.

**Tests:** `tests/faults/client/test_renamed_copy_duplicates_no_numbered_card.py`.
