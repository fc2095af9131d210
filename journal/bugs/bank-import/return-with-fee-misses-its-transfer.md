# A return with a fee did not hold back its transfer

**Found by:** an independent tester (a model), reports.

**Symptom:** EUR 50 was credited, although the same file took EUR 53 back.

**Cause:** A return was paired only by its booked amount.

**Fix:** It is also paired by its original amount and end-to-end id. Without an exact match, it holds back each credit of its account or id of up to twice its amount, which covers fees in both directions and rates of exchange. The treasurer enters a wrongly held row by hand.

**Tests:** `test_return_with_fee_holds_its_transfer`, `CamtTest.ReturnWithAnotherAmountHoldsBackItsTransfer`.
