# A return with a fee did not hold back its transfer

**Found by:** an independent tester (a model), reports.

**Symptom:** EUR 50 was credited, although the same file took EUR 53 back.

**Cause:** A return was paired only by its booked amount.

**Fix:** It is also paired by its original amount and end-to-end id. Without an exact match, it holds back each credit of its account or id of up to twice its amount, which covers fees in both directions and rates of exchange. The treasurer enters a wrongly held row by hand.

**Tests:** `test_return_with_fee_holds_its_transfer`, `CamtTest.ReturnWithAnotherAmountHoldsBackItsTransfer`.

**A second tester (a model) broke the first fix.** An original amount in another currency replaced the booked one, which was a regression. An unrelated credit with the return's amount won over the end-to-end id, and an OFX debit
without a sign or with a float's error held nothing. The evidence now has one order: ids, accounts, the amount alone. Tests: `test_foreign_original_amount_hides_no_return`, `test_return_holds_transfer_that_it_identifies`.
