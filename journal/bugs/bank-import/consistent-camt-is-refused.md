# A consistent camt.053 statement was refused

**Found by:** an independent tester (a model), reports.

**Symptom:** Statements with balances in two currencies, balances for each day, or a net `TtlNtries` credited nothing.

**Cause:** The last balance of each type was compared with the entries of all currencies, and only the gross sum was accepted.

**Fix:** Balances are checked by currency, from the first opening to the last closing one, and the net sum is accepted. A reversal that has the direction of its original still refuses its file, since that contradicts the balances.

**Tests:** `test_camt_with_consistent_balances_is_imported`, `CamtTest.ChecksDailyBalancesFromTheFirstToTheLast`.
