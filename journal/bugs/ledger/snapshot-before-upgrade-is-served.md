# A snapshot from before the upgrade was served as current

**Found by** an independent tester (a model), operators, as a lead.

**Symptom.** Books that were rolled back to format version 1 or 2 while the nodes were down served balances and payouts.

**Cause.** The migration marked them as books without witnesses, which need no confirmation.

**Fix.** It marks the books of a network whose nodes have run as having witnesses, and records the eight nodes that were
seen last. A node of an earlier release counts as an answer.
The first attempt also refused `publish`, which the upgrade from 0.1.0 runs before any node starts. Books of version 1 still allow it.

**Cost.** After the upgrade, the ledger serves no balance or payout until it has reached nodes.

**Tests.** `LedgerTest.MigratedBooksWaitForTheirNodes`.
