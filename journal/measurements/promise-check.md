# The promise check before the release

## Problem

The checker had passed the product many times, but it can find only what it asks. A second reader,
who had written neither product nor checker, listed what P1 to P5, the README and the user docs
promise, and only then read the checker.

## What nothing judged

| Promise | The gap | New check |
|---|---|---|
| A chunk lives on 7 nodes | Only the 5 members were compared. | `P3.standbys` |
| A copy is deleted only when space is needed | Only signers had to keep theirs. | `P1.deletions` |
| `verify` tells whether a card is safe | Only its groups were read, not its holders. | `P1.verified_holders` |
| The secret brings back every link | Never tried after a ledger crash. | `P1.catalog` |
| A repeated `put` is free, and its receipts are true | No scenario repeated a finished upload, and `P1.stored` excuses corrupted nodes. | `P4.repeated_put`, `P1.repeated_receipts` |
| A read ends | One that hung until the timeline ended was skipped. | `P2.endings` |
| No proved payment is lost | Only saved chunks needed a row. | `P4.stored_rows` |
| `put` reports what it paid | Not compared with the debit. | `P4.reported_amounts` |
| An upload does not loop, and says why it waits | Any output counted, and any traffic. | `P5.sent_bytes`, `P5.delay_reasons` |

Each fails on a falsified record in `test_smoke.py`. A build that signs receipts without hashing the
copy fails `P1.repeated_receipts` for 19 of 25 chunks, and the intact build for none.

That a node catches up before it votes is judged directly only in the simulator. The test bed sees
its consequences, in `P1.retrievable` and `P3.repair`.

## New scenarios

`mass-join`, `absent-holders` and `resumed-uploads` aim at the newest code: the deferral in a mass
join, reads without `not_found`, the rehash before a receipt, stopped clients, and the hedges at the
end of an upload. All three passed a trial at `26d2096`. In that of `absent-holders` no read failed,
because reads waited up to 80 s and the holders returned after 70. The absence was raised to 120 s
before the runs below.

The guess was that `mass-join` would break, since founders die while only two active nodes must hold
a chunk. It did not. Its trial made 14,938 copies of 776 chunks, 19 each, which is the known cost.

## Runs

One machine of 32 cores, up to five runs at once, at load averages of 25 to 210. No run was
invalid or repeated on the same code, and no check was undecided. `src/` is the same from `4c8d1b8`
to `6b36517`.

| Scenario | First round | After the fix |
|---|---|---|
| `smoke` |  | `dc420bd`: passed |
| `churn-storm` | `4c8d1b8`: passed | `dc420bd`: passed |
| `heavy-churn` | `e16c0f7`: passed | `dc420bd`: passed |
| `crashes` | `6b36517`: passed | `dc420bd`: passed |
| `disk-faults` | `e16c0f7`: passed | `dc420bd`: passed |
| `partitions` | `5627689`: passed | `dc420bd`: passed |
| `mass-failure` | `5627689`: passed | `dc420bd`: passed |
| `mass-join` | `4c8d1b8`: passed | `dc420bd`: passed |
| `absent-holders` | `6b36517`: passed | `dc420bd`: passed |
| `resumed-uploads` | `5627689`: **failed** | `dc420bd`: passed |
| `dishonest-nodes` | `6b36517`: passed | `dc420bd`: passed |
| `withheld-quotes` | `e16c0f7`: passed | `dc420bd`: passed |
| `refused-quotes` | `e16c0f7`: passed | `dc420bd`: passed |
| `overload` | `5627689`: passed | `dc420bd`: passed |

## The one failure

`P3.standbys`: a standby lacked a chunk at the end. Its log showed that it had dropped a corrupt copy
29 s earlier. That looked like a fault of the new rule, which gave no time after a detection. But
most other dropped copies had returned within 15 s, and 18 never had, all on standbys, the oldest for 180 s.

A failure nearby defers the comparison of a standby's cell for an hour, and a corrupt copy only
invalidated its cell. So it waited for that hour, against the docs. P3 held, since members never
defer.

| Option | Result |
|---|---|
| Exempt corrupted standbys, and document the hour | The delay exists because absent copies may return. This one cannot. |
| End the cell's deferral | One bad sector would refill the whole cell. Not built. |
| **Fetch that chunk alone**, as after an I/O error (`dc420bd`) | Simulated: 162 of 162 copies return, against 157. Test bed: 0 missing of 623 dropped, against 18 of 617. |

The scenario passed with the rule unchanged. Only then did the rule get the 120 s after a detection
that members have (`69b9356`).

## A root that is saved before its data

The root is now written once the data is paid. A `put` of 10 MiB was killed when the root and 5 of 10
data chunks were saved. It had printed no link, `ls` said `unfinished`, and a recovered home listed
nothing. With the link from another network, `verify --source` said not safe to erase, with 5
chunks missing. The rerun sent 5.3 MB and paid nothing.

## The check after the overload rules

A third reader again listed the promises first, 42 of them, and then read the checker. Three had no
check, and each new one fails on a falsified record in `test_smoke.py`. No existing rule or scenario changed.

| Promise | The gap | New check |
|---|---|---|
| An evicted node returns by itself | Only removals from tables were judged. | `liveness.returned_peers` |
| An undialable node is in no table | Only nodes that were never dialable were judged. | `admission.withdrawn_peers` |
| A node that cannot write withdraws | Only the uploads' success was judged. | `liveness.failed_disks` |

`slow-links`, `slow-nodes-fail` and `hung-disks` aim at the new code. The second was meant to kill active nodes that
announce overload, but its slow nodes never became active, so `overloaded-nodes-fail` slows them after their join.

One machine of 32 cores, up to five runs at once. The first round ran beside other work, and was cut short by
the fixes. In the second, `churn-storm` and `partitions` each took the share of two runs.

| Scenario | `7e5af0a` | `1dc0a8b` |
|---|---|---|
| `smoke` | not run | passed |
| `churn-storm` | **failed** | passed |
| `heavy-churn` | passed | passed |
| `crashes` | passed | passed |
| `disk-faults` | passed | passed |
| `partitions` | **failed** | passed |
| `mass-failure` | passed | passed |
| `mass-join` | **failed** | **failed**; passed alone |
| `absent-holders` | passed | passed |
| `resumed-uploads` | passed | passed |
| `dishonest-nodes` | passed | passed |
| `withheld-quotes` | not run | passed |
| `refused-quotes` | not run | passed |
| `overload` | passed | passed |
| `hung-disks` | passed | passed |
| `overloaded-nodes-fail` | **failed** | passed |
| `slow-links` | passed | **failed** |
| `slow-nodes-fail` | **failed** | **failed** |

A further run of `slow-links` was stopped unjudged, because its programs were rebuilt while it ran.

### The failures

| Scenario at `7e5af0a` | Violations | Diagnosis |
|---|---|---|
| `partitions` | `P1.group`: 1 of 1,880 chunks. `P3.destinations`: 10 copies | **A product fault**, exposed at 96 to 98% CPU load. 21 s after the partition, four quotes omitted two nodes from the other side, and the seventh node signed. `daeb32a` [retries evicted peers faster](../decisions/storm-dials.md#healing-after-a-partition). |
| `churn-storm` | `liveness.active`: 237 of 370 nodes. `P1.group`: 1 chunk | The machine was saturated: status samples were up to 56 s apart, and 243 of 400 nodes were still syncing at 100 s. That chunk's third signer was killed before the test bed had learned its id, so the checker could not count it. |
| `mass-join` | `liveness.active`: 29 of 162 nodes | Joiners got their last positions after up to 140 s instead of 120, at 86 to 94% CPU load. The cause was not isolated, and no fix aimed at it. |
| `overloaded-nodes-fail` | `admission.withdrawal`: 4 of 6 nodes | **A product fault.** They stayed active for up to 186 s after their port closed, because overload made self-checks four times rarer. With `1dc0a8b` they withdraw in 42 to 66 s. |
| `slow-nodes-fail` | the checks below, `admission.withdrawn_peers` and `liveness.returned_peers` | The same fault, and the slow join. |

The second round had both fixes and less load, so it does not show which of the two made `partitions` pass.

**`slow-nodes-fail` still fails at `1dc0a8b`.** None of its 40 dialable nodes with round trips of 1 to 1.6 s becomes active in
350 s, because [each dial shrinks their dial window](../decisions/storm-dials.md#nodes-on-long-paths). That fails `liveness.active`. The true
group includes them, so `P3.repair_120_s` fails for 570 of 853 chunks, `P3.repair` is undecided for those, and `lookups.exact` fails
too. At 300 s every chunk was on its 5 nearest active nodes. Two of five such nodes also withdrew after 128 and 131 s instead of 120.

**`slow-links` fails at `1dc0a8b`**, in `P3.repair_120_s`. Two chunks with six copies each reached one member, whose round trip had
been 8 s, between 121 and 132 s after its link recovered. It reported no backlog, so it had not noticed them. The cause was not isolated.

**`mass-join` fails again at `1dc0a8b`.** The machine was at 100% CPU from the run's start until 178 s. 147 of 162 nodes missed
`liveness.active`, with about 160 s at the median and up to 226 s, and 5 of 132 groups in `lookups.exact` differed. The checks of P1 to P5 passed.
Four further runs tested whether load was the cause. The first three overlapped each other, which the reader of the third
did not know, and so at first took its failure for a regression.

| Code | Beside it | `liveness.active`, of 162 | `lookups.exact`, of 132 |
|---|---|---|---|
| `af68efc`, whose product code passed before | the next two runs, and tests | 145 | 6 |
| `1dc0a8b` | the same, started at the same time | 147 | 8 |
| `1dc0a8b` | the two above, started 40 s after them | 23 | 0 |
| `1dc0a8b`, at the highest scheduling priority | a compiler, and no other scenario | **0; the run passed** | 0 |

So the old code fails alike when the machine is saturated, and the scenario needs most of this machine during its join.

`P1.group` lets no node on a changed link refute a rank. Counting those too, all 949 chunks of `slow-links` at `7e5af0a` still
had three signers in their group.

## The check of release 0.2.0

A reader who had written neither product nor checker listed the promises again. [test-changes.md](test-changes.md) has the review of the tests.

| Promise beyond P1 to P5 | Judged by |
|---|---|
| Lookups and repair are exact in any section, also while small sections share a table | new: `shrinking-sections` |
| Monitors remove a dead node from its whole section in 60 s, and no healthy one | `liveness.*_peers`, now for every sibling |
| A group without a dialable member takes uploads; a relayed survivor is read and repaired; a dead relay evicts nobody | new: `relay-failures` |
| Blocks from several sources, and resumed ones, give right bytes, durable receipts and one payment | new: `interrupted-blocks` |
| Surplus copies raise no price and go only if 5 others exist; a restart fetches only what it missed | new: `nightly-absences`, in which nodes deleted 413 copies |
| A read needs no parity while a signer lives | `P1.retrievable`, now for each rebuilt chunk |
| Splits, suspensions, leaving, blocked relays, and P3 at year one | no scenario here; only simulations and system tests |

### Trial runs

These ran on several commits between the arrival of relayed nodes and `777bd91`. The four new scenarios passed at their first run, and so did nine older ones.

| Finding | Cause |
|---|---|
| `P5.silence`: 12 s at the end of a `put` | Parity and manifest chunks counted as progress, but the progress line did not show them. Fixed. |
| `liveness.evictions` in `overloaded-nodes-fail`, on 4 saturated cores | A reset dial-back evicted a healthy relayed peer. Not run again on so few cores. |
| A read of 1 MiB took 72 s in `relay-failures`, within the limit | Relays refused instead of queueing, so one upload starved the readers. They now queue. |
| `overload`: `P5.goodput` at 74%, and `P5.endings` | Dialable nodes sent 4.6 of their 5 Mbit/s and relayed ones 2.6, so 32 clients are more than the run can carry. |
| `P1.verified_holders` in `resumed-uploads`; `P1.handoff` on saturated machines | Errors in the checker. |

### The final runs, at `c3942de`

One run each, on machines of 4 or 8 cores. No scenario was repeated.

Passed: `smoke`, `churn-storm` (20 machines of 2 cores), `dishonest-nodes`, `withheld-quotes`, `refused-quotes`, `disk-faults`, `hung-disks`, `partitions`,
`heavy-churn`, `mass-failure`, `mass-join`, `mass-restart`, `resumed-uploads`, `slow-links`, `slow-nodes-fail`, `overloaded-nodes-fail`, `distant-signer`,
`unreachable-signers`, `two-homes`, `once-full-nodes`, `relay-failures`, `interrupted-blocks` and `nightly-absences`. With `relayed_nodes` off: `smoke`,
`crashes`, `partitions` and `overloaded-nodes-fail`. Not run: `host-power-loss`, `mass-restart-2400`, and those of speed and scale.

| Not passed | What happened |
|---|---|
| `overload` | 30 of 32 uploads were still running at 360 s. The peak was 80 of a nominal 125 Mbit/s, and the worst 30 s had 83% of it. |
| The same with the 21 clients of 0.1.0 | It passes with relayed nodes. Without them two uploads had 59 of 60 MiB at the end, after 25 and 41 s of `overloaded`. Release 0.1.0 had no violation, so this is a regression. |
| `absent-holders` | With 70% of the nodes away, four uploads sent 1.4 to 1.9 times their size, and one exceeded the limit. A dead relayed node was still in 48 tables after 81 s, and 46 had dropped it by 96 s. Neither cause was isolated. |
| `crashes` | A node behind a stateful NAT lost its disk while the NAT still admitted its earlier contacts. It claimed to be dialable, and was in tables as such for 2 minutes. This is the self-check's documented limit. P1 to P5 passed. |
| `shrinking-sections` | `P1.group` for 1 of 1,006 chunks. A member signed, and was killed and rolled back before an inventory listed the chunk, so the checker dated its signature to about a minute after the save. The corrected check passes on the same record, read without the books, and that chunk needs no grace period. |
| `slow-downlinks` | Invalid: 1.06% of the packets were late in the shaper. No check failed. |
| `shared-core-storm --nodes 500`, simulated, with relayed nodes | The cores stay saturated. A repair is late, and at least 94 calls last over 600 s. |

All 18 broken builds fail their checks. `receipt-before-sync` had no verdict, intact or broken, among nine runs on one machine, and was caught when it ran alone.
In the small `overload-then-outage`, the intact build's worst 30 s had 54% of its peak, which fails `P5.goodput`.

Under this release's checker at `155fee4`, release 0.1.0 failed `churn-storm` (on a saturated machine), `distant-signer` (`P1.retrievable`), `unreachable-signers` (`P1.group`,
repair, admission), `two-homes` (it paid twice), `once-full-nodes` (`P4.surplus_price`), `absent-holders` and `resumed-uploads` (`P4.agreed_price`), and `disk-faults` (`P3.repair_120_s`).

### The simulator campaign

Seeds 0 to 9,999 at `3613f69`, with the defaults: 9,995 pass. None of the five failures is fixed.

| Scenario and seed | Failure |
|---|---|
| `tiny-network` 2314 and 3604, `random-parameters` 3290 | A dialable, active node is not in its expected state at the end. In 2314, the one that was replayed, it stayed relayed. |
| `tiny-network` 7942 | A table holds an undialable node. |
| `clock-skew` 8091 | An upload went to a node that is neither member nor standby. |

At the same commit, `year-one-nat` repaired in 215, 290, 535, 370, 145 and 420 s with seeds 1, 2, 3, 5, 6 and 8. Seeds 4, 7, 9 and 10 were
stopped after 11 minutes of wall time on a busy machine, without a result. Seed 7 had been the slowest before, with 565 s.

## The final check of release 0.2.0

Another reader, who had written none of the product, listed the promises from the design, the README and the guides before reading the sections above.
[test-changes.md](test-changes.md) has that reader's verdicts on the changed tests.

| Promise | Judged by |
|---|---|
| P1, P3, P4: receipts are durable, standbys get their copies and nothing is paid twice, whoever coordinates or forwards | new: `forwarder-failures` |
| P5 with P1 to P4: overload only delays an upload, also while nodes and clients fail | new: `overload-churn` |
| A node behind NAT never passes as dialable, even if its witnesses lose their state too; an old disk catches up; a restart needs no ledger; a waiting upload says why | new: `nat-restarts` |
| P2; no slow, full or dishonest node fails an upload; the recovery kit brings back every link; no two copies share a subnet; only proved copies are deleted; detection in 60 s; the limits on memory | the older scenarios |
| `SAFE TO ERASE`, privacy, `get` never overwrites, `leave`, rate limits, payouts, restore and failover, suspensions, splits, the upgrade, P3 at year one | not here; only system tests and simulations |

### Two rounds before the last fixes

Twelve scenarios and 10,000 seeds ran at `bcfdc73`, where 4 scenarios and 9,996 seeds passed. Then 16 of 21 scenarios passed at `91dcdf7`.

| Finding | Cause |
|---|---|
| `overload`: 15 uploads outlasted the run. `overload-disks`: 78% of the peak | Relayed nodes sent 0.2 of their 5 Mbit/s. On real rate samples the forwarding window only grew, so nothing was delegated. The simulator had not shown it. Fixed. |
| `faulty-relays` seed 6805: one chunk failed for 14 minutes | A relay changed the payload's size, and the node signed its refusal, so the client kept trusting that relay. Fixed. |
| `nat-restarts`: 14 s without a reason | The catalog's call did not report its wait for the ledger. Fixed. |
| `absent-holders`: an upload sent 1.78 times its size | It repeated transfers while no chunk was saved. Fixed. |
| `slow-nodes-fail`: `P1.group` for 3 chunks | One relayed node on a path of 1.4 s synced for 150 s, so the next rank signed. Improved, but see below. |
| `random-parameters` 6962, `tiny-network` 1924, `clock-skew` 4687 | A NAT verdict was lost with a changed address; a forward outlived its receiver's rank; an error in the ground truth. All were fixed. |
| `mass-join`: a dead node in three tables for 102 s | Not isolated by the reader. It did not recur. |
| `mass-failure` had no failed read; `interrupted-blocks` left one chunk undecided | Parity rebuilt every lost chunk; a corrupt copy was found in the last second. |

### The runs at `3936827`

One run each, alone on a machine of 4 or 8 cores. `churn-storm` had 20 machines without shaping, and `speed-storm` 16 with rate limits; neither had added delay.

Passed: `churn-storm`, `speed-storm`, `crashes`, `heavy-churn`, `mass-failure`, `mass-join`, `mass-restart`, `shrinking-sections`, `dishonest-nodes`, `withheld-quotes`,
`refused-quotes`, `disk-faults`, `resumed-uploads`, `interrupted-blocks`, `link-last-chunks`, `two-homes`, `once-full-nodes`, `distant-signer`, `unreachable-signers`,
`relay-failures`, `overloaded-nodes-fail`, `overload` (85% of its peak), `overload-disks` (87%), `forwarder-failures` and `nat-restarts`. With `relayed_nodes` off:
`smoke`, `crashes`, `unreachable-signers`, and `overload` with 21 clients (89.9%). Not run: `host-power-loss` and the other scenarios for many machines.
The median upload of `speed-storm` had 89% of its link, but **the slowest had 49%**, which no check judges: one chunk's transfer crawled for a minute. Not isolated.

| Promise | Result | Cases |
|---|---|---|
| P1 | held | 53,872 of receipts, 51,831 groups, 140,091 signed copies on disk, 2,254 receipts before a restart, 10,276 reads |
| P2 | held | 10,261 reads with right bytes, and 10 with a documented error |
| P3 | held where decided | 51,710 chunks repaired in time, and 35 undecided. `mass-failure` killed every holder of 32 |
| P4 | held | 51,777 chunks paid once at the agreed price, by 503 clients |
| P5 | held with the defaults, but for one run's goodput | 1,019 of 1,046 uploads ended, none with an error. The other 27 are in the first row below |

| Not passed | What happened |
|---|---|
| `overload` with `relayed_nodes` off | 27 of 32 uploads were still running at 360 s, which leaves P3 undecided for 34 chunks. Goodput was steady at 71 of a nominal 83 Mbit/s, and the workload, sized for 150 holders, needs 73. |
| `overload-churn` | `P5.goodput`: from a peak of 92 Mbit/s to 62, and it stayed near 65 after the faults. Every upload succeeded. Not isolated. |
| `partitions` | 17 evictions of healthy peers and one copy beyond the standbys. The cores were 98% busy around the end of the first partition; in an earlier round, nodes sent 6,000 SYNs a second during it. It failed in all three rounds, and had passed at `c3942de`. |
| `slow-nodes-fail` | Two distant nodes still synced some bands at 126 and 143 s. It too failed in all rounds, and had passed at `c3942de`. |
| `absent-holders` | Five copies went beyond the standbys. Three are explained by a relayed node that no relay reached for 46 s, and that the checker counts as reachable. |
| `slow-links` | Three nodes listed a dead relayed node for up to 76 s. It had been evicted, and had announced new relays 3 s before it died. |
| `hung-disks` | One node withdrew after 61 s. Two did after 44 s by their logs, but their status samples came late. |
| `smoke` | P3 is undecided for a chunk whose corrupt copy was found in the last second. |
| `slow-downlinks` | Its limit of 345 s is undecided for one chunk: the inventory that has it was written 0.1 s later. |
| `nightly-absences` | `P3.restart_traffic`, through an error in the checker. |

All 18 broken builds failed their checks, and the intact build passed them. The simulator passed seeds 0 to 19,999, twice those of `make sim-campaign`.

### After the last fix

`5fcf7cb` changed the forwarding window, so `overload` (88% of its peak), `overload-disks` (86%), `forwarder-failures`, `crashes`, `heavy-churn` and
seeds 0 to 2,999 ran once more. All passed. The other runs were not repeated.
