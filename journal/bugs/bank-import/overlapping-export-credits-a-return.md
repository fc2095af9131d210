# An overlapping export credited a return, and advised a second credit

**Found by:** an independent tester (a model), operators.

**Symptom:** One import held back the bounce of a payout. The next export began between the payout and the bounce, and credited it with status 0.
In the other direction, a later payout made an import say "enter it by hand" of a row that it had credited, which gave EUR 60 for 30.
Within one file, a bounce passed if it was larger than its payout, followed a deposit of the same amount, or had the payout's date.

**Cause:** Returns were paired only within a file, and a paired row was never sent. So the ledger forgot the doubt, and nobody asked whether the row was recorded.

**Fix:** Such rows are sent with their reason. The ledger stores them in `held_rows`, holds them back in every file, and says if one is credited already. `--new-rows N` replaces the manual entry,
so the credit has the row's identity and happens once. A credit without a payment code is also compared with the journal's payouts of 90 days.
Rejected: storing all debits, which for 30,000 payouts a month repeats the journal.

**Cost:** The ledger's format 6. An import refuses a running ledger of an earlier release. More rows that name an account instead of its payment code need a decision.

**A second tester (a model) broke it in four ways.** A restore lost the payout, and `reconcile` dated it after its bounce. Another doubtful row released the held one. A repeated refund passed for the return of the first bounce, so its own bounce was credited.
The ledger now compares both ways in time, holds such rows during a restore, matches hashes first, and stores which kind of doubt a row had. It also reads the form of the account itself, so that 0.4.0's program is covered.
Tests: `test_repeated_import_credits_no_bounced_payout`, `test_return_of_equal_deposit_releases_no_held_row`.

**Still undetected:** the unmarked bounce of a refund, if no imported file lists both.

**Tests:** `test_overlapping_export_credits_no_bounce`, `test_credited_row_is_not_named_for_manual_entry`, `test_bounce_in_next_export_is_not_credited`,
`test_bounced_payout_after_deposit_is_not_credited`, `ImportTest.ReturnedRowStaysHeldBackInOtherFiles`.
