# After a restore, lowering a budget lets the member spend it again

**Found by:** an independent tester (a model), teams.

**Symptom:** 1,800 of a budget of 1,200 were spent.

**Cause:** Any change of a budget exempted it from all recovered payments.

**Fix:** Only a new member is exempt. `team list` shows the recovered part, by which an owner can raise a budget.

**Test:** `test_lowered_budget_holds_after_restore`, `TeamRecoveryTest.ChangeOfBudgetKeepsRecoveredSpending`.
