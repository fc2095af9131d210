# A backup over 32 days old counted a member's spending twice

**Found by** an independent tester (a model), money.

**Symptom.** A writer had spent 2,400 of 4,000. After a restore with the log intact, `team list` said 4,200, and `put` failed with `spending_limit`. The balances were right.

**Cause.** The log has whole rows, so a member's later entry replayed a counter that included the expired payments. The scan then recovered those, and added them again.

**Fix.** The rebuild after a gap subtracts what the counters have beyond the journal from the team's recovered amount. `reconcile` drops any rest below 0.

**Not repaired.** A sum that an earlier restore has raised stays, since finding it would read every team's journal at the upgrade. `team list` shows it as recovered, and an owner can raise the budget.

**Test.** `test_old_backup_counts_member_spending_once`.

**Regression.** The first version compared the counters with the payments alone, but they also have a team's transfers. So a transfer erased recovered spending, as another tester (a model) showed (`test_old_backup_keeps_spending_beside_transfer`).

**Open.** `reconcile` drops the rest below 0, so a node that returns later adds its payments again. No fix was tried; `test_late_scan_counts_member_spending_once.py` is expected to fail.
