# Returned transfers were credited

**Found by:** an independent tester (a model), reports.

**Symptom:** An MT940 return with `/RTRN/` or the code 109, and a camt return with only `UPDD`, counted as ordinary transfers.

**Cause:** Only a few marks were known, and only marked rows were paired.

**Fix:** Those marks are read from the joined text. As no list is complete, rows are also paired without a mark: a debit with a payment code holds back the credit that it may return, and is named; a credit is held back after an equal debit of its account.
Importing an old file again names the rows whose deposits need `reverse`.

**Tests:** `test_mt940_credits_no_returned_transfer`, `CsvExportTest.UnmarkedReturnHoldsBackItsTransfer`, `Mt940Test.FindsReturnCodeWithAnySeparatorAndLineBreak`.
