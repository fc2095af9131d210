# A backup over 32 days old counted a member's spending twice

**Found by** an independent tester (a model), money.

**Symptom.** A writer had spent 2,400 of 4,000. After a restore with the log intact, `team list` said 4,200, and `put` failed with `spending_limit`. The balances were right.

**Cause.** The log has whole rows, so a member's later entry replayed a counter that included the expired payments. The scan then recovered those, and added them again.

**Fix.** The rebuild after a gap subtracts what the counters have beyond the journal from the team's recovered amount.

**Not repaired.** A sum that an earlier restore has raised stays, since finding it would read every team's journal at the upgrade. `team list` shows it as recovered, and an owner can raise the budget.

**Test.** `test_old_backup_counts_member_spending_once`.

**Regression.** The first version compared the counters with the payments alone, but they also have a team's transfers. So a transfer erased recovered spending, as another tester (a model) showed (`test_old_backup_keeps_spending_beside_transfer`).

**Second fix.** `reconcile` dropped the rest below 0, so a node that returned later added its payments again: 3,600 for 1,800. The rest now stays until the next restore begins. It must not outlast that, or it would
absorb the payments that this restore recovers. Tests: `test_late_scan_counts_member_spending_once.py`, `TeamServiceTest.SpendingOffsetLastsUntilNextRestore`.

**A race in a test.** `test_old_backup_keeps_spending_beside_transfer` once failed for a tester. Its upload ended after a fixed 8 s, so on busy cores a chunk could be paid and on no node, which no restore recovers. A shorter wait reproduced that. It now waits until the nodes have all paid chunks.
