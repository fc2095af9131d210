# A subdirectory was safe to erase although its card had lost its history

**Found by:** an independent tester (a model), client, from reading.

**Symptom:** The history of `Day` referred to that of `Day/A001`, which was absent. `put Day/A001 --verify` was refused, but `put Day/A001/DCIM --verify` checked no hash and passed.

**Cause:** Only the references to paths within the source were kept.

**Fix:** A reference to the history of a directory between the list and the source must be met too. Otherwise the result is `not_checked`.

**Follow-up, from an independent tester (a model):** That fix refused a card that had moved into a subdirectory of its old path, because it knew only the generations above the source. It ignored a reference without a C4 id.
And a history whose own generation was absent or empty counted as one that does not name the source, so a decayed clip was safe to erase. A history that lacks a generation of its chain now gives `not_checked` for everything below it.

**Tests:** `test_outer_histories_match_verdict_of_card.py`, `TreeRecordsTest.HistoryAboveTheTreeRequiresTheHistoryBetweenThem`.
