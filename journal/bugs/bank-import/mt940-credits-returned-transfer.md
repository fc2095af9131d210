# Returned transfers were credited

**Found by:** an independent tester (a model), reports.

**Symptom:** An MT940 return with `/RTRN/` or the code 109, and a camt return with only `UPDD`, counted as ordinary transfers.

**Cause:** Only a few marks were known, and only marked rows were paired.

**Fix:** Those marks are read from the joined text. As no list is complete, rows are also paired without a mark: a debit with a payment code holds back the credit that it may return, and is named; a credit is held back after an equal debit of its account.
Importing an old file again names the rows whose deposits need `reverse`.

**Tests:** `test_mt940_credits_no_returned_transfer`, `CsvExportTest.UnmarkedReturnHoldsBackItsTransfer`, `Mt940Test.FindsReturnCodeWithAnySeparatorAndLineBreak`.

**A second tester (a model) broke the first fix.** It took `109/2027`, an invoice number, for the code 109; a subfield marker must now follow. It paired only debits with a payment code, and only exact amounts of later credits,
so a payout that bounced on its own day or with a fee was credited, and so was a returned deposit that quoted the account. All debits are now paired. Tests: `test_return_pairs_by_account_in_any_form`, `test_ordinary_text_holds_back_no_deposit`.

**A third tester (a model) found two more.** A payout that had held back a deposit no longer held back its own bounce, and a fee can exceed a small deposit.
Tests: `test_bounced_payout_after_deposit_is_not_credited`, `test_return_with_large_fee_holds_its_transfer`.

**A fourth tester (a model) found that an inexact match used up a debit,** so that its real bounce was credited. Only an exact match does now. Test: `test_bounced_transfer_is_not_credited_beside_deposit`.
