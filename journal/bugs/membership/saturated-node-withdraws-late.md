# On saturated cores, a node whose port had closed withdrew late (partly fixed)

**Found by:** a developer (a model), with the scenario `partitions`.

**Symptom:** Its peers had evicted it after about 45 s, but it stayed `direct` and active for 130 s, against a limit of 120 (`admission.withdrawal`).
So it was not yet back through relays, and two copies went to the next rank (`P3.destinations`). The 15 other cases of four runs took 30 to 100 s.

**Cause:** The real log does not show it, and that node never announced overload. In a simulated section, the self-check needs two rounds with three reports each.
Servers behind the partition or without CPU time leave rounds inconclusive. Under overload their attempts are also sequential, and each is followed by a wait of up to 30 s.

**Attempt:** A member whose last pass is over 50 s old ran its attempts concurrently and skipped the wait. Of 16 simulated cases, 2 instead of 10 then took over 120 s,
and the slowest 133 s instead of 220. It was not kept: it adds dials under overload, was not run in a mass start, and would not have applied to the real case.

**A second cause:** The real node was on the majority side, and partitions were in force for 105 of its 130 s. Rounds prefer witnesses without recent
contact, which include those behind a partition, and so does every retry. A trace of the simulated section shows consecutive rounds with no report from 6 servers,
also on a node that announces no overload. That fits the real case, but is an inference: the real log has no lines about rounds.

**Fix:** After an inconclusive round, or a failed one under overload, a dialable node asks its 6 most recent contacts, connected ones first, at intervals of 1 s.
Their pass is inconclusive, because a stateful NAT admits them. Under overload, further rounds skip the wait only once a server has reported a dropped or refused dial.
Withdrawal still takes two rounds of three reports. In 16 simulated cases per row, no node with an open port withdrew:

| CPU time per handshake | Over 120 s, before | After | Slowest, before | After |
|---|---|---|---|---|
| no CPU limit | 0 | 0 | 73 s | 60 s |
| 4 ms | 6 | 0 | 144 s | 119 s |
| 7 ms | 13 | 3 | 169 s | 135 s |
| 10 ms | 15 | 5 | 199 s or more | 192 s |

**Cost:** Under overload, an inconclusive round is followed by up to 6 more dial-back requests.

**Still open:** A delayed witness reports its timeout as inconclusive, so no round fails while all are delayed, as after the healing. Skipping the wait without any report
gave 0, 0, 0 and 9 late cases. It was not kept, because healthy nodes would check continuously under overload. With the fix, `partitions` on 8 cores had no late withdrawal and no misplaced copy, but failed the same check in the other direction:
a relayed node whose port had opened reported `direct` only at the poll 123 s later. That run has no debug log, so the cause is unknown, and no fix was tried.

**Tests:** `PartitionTest.NodesOnASaturatedCoreWithdraw…` fails without the fix, and now also checks the nodes with open ports.
`PartitionTest.NodesWithdraw…AllWitnessesAreDelayed` is an expected failure. Scenario `partitions`.
