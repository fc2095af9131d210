# Nodes that were paused while their section grew attested as a minority

**Found by** an independent tester (a model), who was asked to break [the same fix for a restart](old-history-attests-without-ledger.md).

**Cause.** Only a start doubted the history, and 5 of 8 remembered nodes were no reason to ask the ledger.

**Fix.** Each loss of the complete view has the effect of a start. Nodes that are cut off together keep their view, so a node that lacks any remembered one also asks the ledger every 5 minutes, times the number of sections.

**Cost.** About 1.5 requests a second at 30,000 nodes. There, such a minority is found only after hours; the other side's joiners can activate only while the ledger cannot reach it.

**Tests.** `MajorityCheck.NodesThatHaveMissedTheGrowthOfTheirSectionDoNotAttest`; `test_resumed_minority_refuses_receipts.py`.
