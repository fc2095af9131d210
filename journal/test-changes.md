# Fault tests that were loosened

A fault test that fails calls for a fix of the product. It may be replaced only if it was wrong, and
only by one as strict. This is an independent check of each known change to the limits, timing,
workload or assertions of such a test. All figures are simulated.

| Test and change | Was the old test wrong? | Now |
|---|---|---|
| `SignsAReceiptOnlyAfterTheSyncAndAtThePaidPrice`: the bound of 1 s was removed | Yes: the sync latency has a jitter of 25%. Only its value was wrong. | The bound is back, at 750 ms. |
| `FoundingTest`: 15 s instead of 5 s below ten nodes | Only for three nodes, where the first to dial cannot be told from a node behind NAT and waits 12 s. With 5 s all 83 seeds of three nodes fail, and none of 4, 5, 10 or 50 nodes. | 5 s again from four nodes. |
| `LiarsCannotAddDeadNodes`: dead entries may remain after 120 s | Yes: only co-holders must be out by then, and they are. The others leave by revalidation. | It requires that none remains 3 minutes after its lookups. That took 40 s. |
| `FaultsDoNotChangeTheCost`: two prices instead of a wider spread | Yes at 20 nodes; see below. | A second test and the 80,000-chunk campaign use three prices on 60 nodes, with the same 1%. |
| `bandwidth`: 25% of 160 nodes drop instead of 15% of 200, after a ratio of 1.55 on mixed links | No. A longer repair hides the detection time, which the limit of 1.5 includes. | The old workload is back as `bandwidth-short` and `bandwidth-short-mixed`. With 7 transfers in flight it passes: 1.37 and 1.39. |
| The repair order is judged by medians instead of means | No: a median lets half of the rarest chunks come last. | The two restored scenarios also judge means: 73, 86 and 97 s for 2, 3 and 4 copies, and 50, 57 and 70 s on mixed links. |
| A median may exceed the next one by as much as that of a planner with full knowledge | Yes: with slow sole sources the planner fails the old check too. | Unchanged. It is the old check wherever the planner is in order. |
| The order is not judged with one position | Yes: groups that share no link cannot order their repairs. One position is only a comparison. | Unchanged. |
| The recipient check exempts a node for 90 s after its own link outage | Yes: an isolated node fetches what it believes to be rare. But the exemption also covered uploads. | It covers repair only. 40 seeds of `random-faults` pass. |
| A transfer is judged at the time when it was due | Yes: a paused sender answers old requests. | Unchanged. |
| `UnreachableNodeNamesTheCauseAndTheFix` waits 10 s longer | It was changed to require the detection of NAT, which takes two more rounds. | Unchanged. |

The scenario files got an MTU, more dishonest nodes and other shaper thread counts, and kept their
faults and limits.

## The cost under faults

With prices of 100, 136 and 244 on 20 nodes, ten files cost 0.39 to 1.14% more than without faults,
and four of them missed the 1%. Ten positive differences looked like a bias in the price rule. That
guess was wrong: all ten runs restart the same few nodes. With the prices assigned to the nodes in
the two other rotations, six runs gave -0.42 to +0.18%. A restarting node leaves its groups, whose
true prices then differ, and one node of 20 is in a quarter of all groups. On 60 nodes the
difference is -0.09% for 2,000 chunks and +0.05% for 80,000.
