# The bank import ignores flags and headings

**Found by:** an independent tester (a model) of the ledger's fixes.

**Symptom:** rows with `Debit=true`, `Pending=1`, the type `Reversal`, or under "Pending transactions" were credited.

**Cause:** the first fix looked for marks only in a row's own words.

**Fix:** a column's name can be the mark and its cell a flag, and a heading's status applies until the next such heading. The type of a row
whose direction is known is still judged by a list of adverse words, because banks name types freely.

**Tests:** `tests/faults/operators/test_csv_obeys_flags_and_headings.py`.
