# After a restore, lowering a budget lets the member spend it again

**Found by:** an independent tester (a model), teams.

**Symptom:** 1,800 of a budget of 1,200 were spent.

**Cause:** Any change of a budget exempted it from all recovered payments.

**Fix:** Nobody is exempt. The first fix exempted new members, but a second tester added a member again whose row the restore had lost. `team list` shows the recovered part, by which an owner can raise a budget.

**Test:** `test_lowered_budget_holds_after_restore`, `test_readded_member_keeps_recovered_spending`, `TeamRecoveryTest.ChangeOfBudgetKeepsRecoveredSpending`.

The exemptions that 0.4.0 had stored still counted, as a third tester showed. The column is now ignored: `test_upgrade_counts_exempted_spending`.
