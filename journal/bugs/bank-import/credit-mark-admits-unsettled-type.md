# The bank import credits holds and authorizations

**Found by:** an independent tester (a model) of the bank import's second fix.

**Symptom:** a row marked Credit, with the type `Payment Hold` or `Vormerkung`, was credited.

**Cause:** the type of a row with a known direction is judged by a list of adverse words, which lacked these.

**Fix:** the first one added these words, and left every other language open. Now a type, and a heading between the rows, must consist of
words for ordinary transfers, such as `FPI` or `Echtzeitüberweisung`, unless the row's status says that it is completed.

**Cost:** a bank with other type names and no status column needs `--accept` for each.

**Open:** an unknown title above the header cannot be told from the name of a bank or an account holder, nor one numeric type code from another.

**Tests:** `tests/faults/operators/test_credit_mark_admits_no_unsettled_type.py`, `BankExportTest.UnknownTypeOfUnsettledTransferIsHeldBack` and the two tests after it.
