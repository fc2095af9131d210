# A later transfer with a reused id counted as recorded

**Found by** an independent tester (a model), operators' tools.

**Symptom.** EUR 50 for 100, with status 0. A standing order's later transfer was `recorded` in three cases:

| Case | Cause |
|---|---|
| The earlier one was entered by hand | The id alone confirmed a manual deposit |
| 01/04/2027 followed 04/01/2027 | Any common reading of two dates confirmed the id |
| The dates had the form 15-02-27 | The proposal took them for sort codes, and asked nothing. Without a date column, the id alone confirmed a row, and future rows were credited |

**Fix.** An id confirms a changed row only with a certain date: the same one, or for a manual deposit one up to its entry. Any other row with that id is held back. That also covers saved profiles without a date column, and dates of unknown formats.
The proposal takes a column like 15-02-27 if its name means a date, and asks about it unless its name means a sort code.

**Cost.** A changed row with a missing or ambiguous date, and a row that is booked after its manual entry, need `--recorded-rows`. An unchanged row is still recognized by its hash.

**Not repaired.** A row that was wrongly recorded keeps its hash, and the ledger cannot tell it from a repetition. Comparing the deposits with the bank's totals shows it.

**Tests.** `test_manual_deposit_hides_no_later_transfer.py`, `test_swapped_date_hides_no_standing_order.py`, `test_proposed_profile_drops_no_standing_order.py`, `CsvExportTest.DateInFormOfSortCodeNeedsNameOrOption`,
`CsvImportTest.OnlyUniqueIdAndSameDateIdentifyAChangedRow`. The last one had expected the second case.

**Regression.** The message for a row with a manual deposit's id advised reversing that, after which the row stayed held back, as the next tester (a model) showed. That advice is now only for another id (`test_reversed_manual_deposit_is_replaced_by_its_row.py`).

**Open.** A manual deposit has no booking date, so it still confirms a later transfer with its id that was booked before its entry. Holding back every row of a manual deposit would fix that, but ends the documented entry under the bank's id.
It was not tried; `test_late_manual_deposit_hides_no_standing_order.py` is expected to fail.
