# Runs of `saturated-cores` and `absent-holders`

The goal was five seeds of each without a violation of P1, and with all uploads finished. **It was not met, and not run in full.**
These are all runs of that attempt. Each had 12 cores of one machine, which compilers also used: one look during the second run showed them with more CPU time
than the nodes. So no two runs are comparable. 442 nodes on 12 cores is the density of 590 on 16.

| Scenario | Programs | Valid | `P1.group` | Uploads |
|---|---|---|---|---|
| `saturated-cores`, 442 nodes, 330 s | 0.3.0 | yes | 4 of 667 wrong | 5 of 24 finished |
| the same, 840 s | pending siblings, with syncing ones counted under any overload | no: late shaper | 128 of 1,023 wrong; `P1.catalog` failed too, untraced | 14 of 24 |
| `absent-holders`, seed 102, load average about 200 | the same | yes | passed | 36 of 40; the last node was active after 296 s |
| the same, load average about 75 | 0.3.0 | yes | passed, as did every check | all; active by 261 s |
| `saturated-cores` with 300 nodes, and `absent-holders` twice | with the ledger's log | no: the test bed's set-up did not work with the log yet | | |
| `absent-holders`, seed 102, load average about 220 | final | yes | passed, with 147 cases | 8 of 18; 29 nodes were still joining after 190 s |

The unfinished uploads of `absent-holders` [came from the load](#later-runs-of-absent-holders).

**Most violations are slow joins.** In all 4 of the first run and 126 of the 128, the signers had their ranks among the nodes whose status said that they were active. The checker also counts
a node that has been healthy for 135 s but is still syncing, and over a hundred joins took minutes. The first run ended too early to show many.
Most of those joiners were not in the signer's table. The other 2 signers had missed an active node.
I had expected incomplete tables to be the main cause, and that was wrong. The check passes only once joins are fast.

## Later runs of `absent-holders`

At `35ee6067`, with compilers at idle priority. Both releases ran at the same time. The absent nodes return at 205 s, and the timeline ends at 300 s.

| Cores | Seed | Programs | Valid | Failed checks | Uploads |
|---|---|---|---|---|---|
| 8 | 1021 to 1024 | present | yes | none | all 40 each; the last by 251 to 263 s |
| 8 | 102 | present | no: 1.8% of the packets were late | none | all 40, by 262 s; 703 s of CPU |
| 8 | 102 | 0.3.0 | no: 1.7% | none | all 40, by 258 s; 706 s of CPU |
| 4 for both runs | 102 | present | no: 4.1% | repair, liveness and P5 | 6 of 16 |
| the same | 102 | 0.3.0 | no: 4.1% | those, and `P1.group` in 7 of 109 cases | 1 of 11 |

**It is no regression.** With 2 cores for a network, the return of 126 nodes saturates them. At about 310 s, 93 of 180 nodes were active (0.3.0: 89), so
the groups lacked signers until the timeline ended. With 8 cores all were active by 262 s.

## With kept connections

Both runs had the full 590 nodes and seed 1, on 16 cores that compilers shared. Simulations also took a quarter of the second one's cores during its joins.

| Programs | Valid | `P1.group` | Uploads | Late joins | Failed checks |
|---|---|---|---|---|---|
| [Cheaper membership](../decisions/kept-connections.md) | no: late shaper | passed | all | about 200 s | `liveness.active` for 109 nodes, `P3.repair_120_s`, one `P5.silence` |
| Also [the joiner's wait fixed](../bugs/membership/joiner-waits-for-later-nominations.md), and the other changes of that hour | yes | passed, 1,032 cases | 24 of 24 | median 89 s, at most 149 s | `liveness.active` for 1 node |

Two other scenarios ran once each on 8 cores, and were valid. `partitions` failed only `P5.sent_bytes`. `slow-nodes-fail` failed that too, and `liveness.active` for two relayed nodes on satellite links:
they needed 46 and 66 s to get relays, and then [throttled their dials](../bugs/transport/long-paths-look-like-a-full-nat-table.md). It has not run since that fix.

## Simulator

`larkspur-sim run saturated-cores` has 243 nodes on 5 slow cores. Its checker allows a view 90 s, and found no wrong rank even without pending siblings.
With the old self-check, seed 1 had 2 to 4 receipts of nodes whose ports had closed, and all 357 uploads finished.
With the final rules and the new self-check, seed 3 had no violation. Seed 2 reached the limit of 100 with uploads that broke P5 by their duration
(mean 352 s), which can hide later violations.
