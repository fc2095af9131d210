# The bank import credits holds and authorizations

**Found by:** an independent tester (a model) of the bank import's second fix.

**Symptom:** a row marked Credit, with the type `Payment Hold` or `Vormerkung`, was credited.

**Cause:** the type of a row with a known direction is judged by a list of adverse words, which lacked these.

**Fix:** the list has them, which is no general fix. Doubting every unknown type would question ordinary exports, whose types are
free text or codes such as `FPI`. An unsettled transfer that only an unknown type or heading marks is a known issue:
`BankExportTest.UnknownTypeOfUnsettledTransferIsHeldBack`.

**Tests:** `tests/faults/operators/test_credit_mark_admits_unsettled_type.py`.
