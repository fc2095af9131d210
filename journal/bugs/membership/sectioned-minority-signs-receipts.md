# With several sections, the minority of a partition signed receipts

**Found by** an independent tester (a model), membership.

**Symptom.** With two sections of 37 nodes, both sides of a partition attested, and a minority skipped its 5 minutes of isolation.

**Cause.** The majority was counted over the table. That widens below 32 nodes, and then gained the other section's live nodes, but not its absent ones.
A shared table also hid the loss of 80% of one section, and an intact section attested at once for a neighbor that was wholly cut off.

**Fix.** `MajorityCheck` counts the smallest range around the address that has 14 nodes, by the history or by the ledger. That does not depend on the table, though it does
[on the history](sides-count-different-ranges.md). A node runs one for its own section and one for each other part of a wider table. A range that grows needs the ledger's confirmation.

**Rejected.** One count over the whole table, confirmed after each widening: a side with a fifth of one section and most of another would attest for both,
while the first section's majority does too. It would also stop an intact section for its neighbor's loss.

**Cost.** A section of 14 to 31 nodes that loses half refuses for 5 minutes, also if its neighbor is intact. A node with a wider table asks the ledger once more for each part.

**Tests.** `SectionedPartition.*`: two and four sections, dropped and refused dials, and sizes on both sides of 32. `test_sectioned_minority_refuses_receipts.py`, `test_widened_table_keeps_isolation.py`.
