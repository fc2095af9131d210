# A misread card kept its name in a project

**Found by:** an independent tester (a model), client.

**Symptom:** A copy that failed `--verify` stayed `A001`, and the good repeat became `A001 (2)`.

**Cause:** A card is added before it is verified, and a project never changed an entry.

**Fix:** After a comparison with differences, `put` renames the copy to `A001 (unverified)`, unless the catalog has a
verdict that this path was safe to erase. A repeated `put` of the same content finds that copy, and renames it back if
it passes.

**Rejected:** The first answer was a message alone. Verifying before the addition would list nothing if the second read
of a dying card hangs, and the first read may be its last.

**Cost:** Two chunks and a new link for each rename. A copy whose comparison never ended keeps its name, like one
without `--verify`; so does one whose rename cannot be paid, with a warning.

**Tests:** `tests/faults/client/test_misread_card_yields_its_name.py`, `GraftTest.LabelFreesNameAndCanBeReplayed`.
