# A repeated `deposit --undo-reversal` created money

**Found by** an independent tester (a model), operators.

**Symptom.** A deposit was reversed, credited again and reversed again. Repeating those commands after a restore,
which the guide calls harmless, left it credited.

**Cause.** `--undo-reversal` ignored all reversed deposits of the reference, so it did not say which reversal it undid.

**Fix.** It undoes the reversal of the first equal deposit, or of the one that `--number` names. A later equal
deposit shows that the undo is recorded already.

**Cost.** Undoing a second reversal needs `--number`.

**Tests.** `AccountTest.RepeatedUndoOfReversalCreditsNothing`, `tests/faults/operators/test_replayed_undo_reversal_credits_nothing.py`.
