# One field 61 in a bank's own form refused a whole MT940 file

**Found by:** an independent tester (a model), reports.

**Symptom:** A line break before the amount, a space after it, or an absent type gave "is malformed".

**Cause:** One pattern had to match the first line.

**Fix:** An incomplete field continues in the next line. Spaces, an absent type, a decimal point and a closing balance without a currency are read. The balances guard against a misreading.

**Tests:** `test_mt940_reads_variants_of_field_61`, `Mt940Test.ReadsBanksVariantsOfAmountsAndBalances`.
