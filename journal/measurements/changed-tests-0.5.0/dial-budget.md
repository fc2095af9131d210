# Tests of the dial budget

One budget has replaced the overdraft of a client's dials; see [the decision](../../decisions/client-connections.md).

| Removed or changed | Replacement |
|---|---|
| `DialOverdraftTest.ContinuesWhileATenthOfTheNodesAreDead` | `DialStallMonitorTest.TellsAFullTableFromDeadNodesAndFromAnOutage`, with a quarter of the nodes dead |
| `DialOverdraftTest.StopsForLongerEachTimeThatAllDialsStall` | the same test for the detection, and `DialStallMonitorTest.LowersTheEntryCountOnlyAfterManyDials`. The lower limit now lasts an hour each time, instead of 30 minutes that doubled |
| `ConnectionPoolTest.AnExemptDialPassesThoseThatWaitForTheBudget` | no dial is exempt any more. `ConnectionPoolTest.ReservedConnectionsDoNotWaitForTheDialBudget` and `DialBudgetTest.OpenAndClosedConnectionsFitIntoTheTable` |
| `RelayedReadTest.TransfersDialBeyondTheDefaultBudgetInsteadOfTakingRelays` | `TransfersTakeRelaysOnlyWithASmallNatTable`, with the same limits on the relayed share |
| The simulator's `large-read`, whose small table had 8,192 entries | it has 2,000 |

Checked by an independent tester (a model), from this list and `NatBackoffTest` only; the removed tests were not compared line by line. The replacements cover a full table only while bytes arrive and after 600 dials.
[The review](../review-transport.md) found stalls outside those conditions.
