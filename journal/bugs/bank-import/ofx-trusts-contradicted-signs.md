# An OFX file without signs got a refund credited

**Found by:** an independent tester (a model), reports.

**Symptom:** A positive `PAYMENT` was credited beside a positive `DEBIT`, and a negative `CREDIT` was skipped with status 0.

**Cause:** Each row was judged alone, and a negative one was dropped unread.

**Fix:** If a type contradicts its sign and no debit confirms the signs, only types that are always incoming are credited. A negative row with a payment code is named.

**Tests:** `test_ofx_names_rows_whose_sign_is_in_doubt`.
