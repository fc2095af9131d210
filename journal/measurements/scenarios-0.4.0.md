# The fault scenarios of release 0.4.0

Every run of an unmodified build on 2027-01-09, on one machine of 32 cores. [Results](../../docs/results.md#fault-scenarios) has the last of each.

**My wrong guess was that the nodes mostly idle, so that nine scenarios fit on 18 cores.** A start costs far more CPU than the steady state, and builds took the rest. From 21:18 to 21:28 the cores were 0 to 10% idle.
The shaper has priority, so those runs still count as valid, but uploads and joins missed their deadlines. Validity says that the links were right, not that the nodes had CPU. Memory was a second limit: five runs held 79 GB of stores.

`absent-holders`, `resumed-uploads`, `hung-disks`, `mass-restart` and `mass-join` failed in that period, and passed on later code with free cores; `absent-holders` on another seed. That fits starvation, but does not prove it.
The checks of P1 that `mass-join` failed [were traced](../bugs/membership/starved-mass-join-fails-p1-checks.md) to the checker's assumptions about time. In `mass-restart`, 11% and 3% of the stored bytes moved, which was not traced.

`distant-signer` failed because its fault killed three of the five log replicas. Five further nodes now keep the log.
In the runs at `649e24fc`, [the ledger reached no node](../bugs/ledger/census-dials-unbound.md). `link-evening` had no violation, but no sample before its deadline.

| Time | Code | Cores, shared with the runs of the same time | Scenario | Result |
|---|---|---|---|---|
| 20:16-20:32 | `649e24fc` | 16 | `saturated-cores --set seed=3` | failed `liveness.healthy_peers` |
| 20:16-20:32 | `649e24fc` | 16 | `saturated-cores --set seed=2` | failed `liveness.active` |
| 20:33-20:40 | `649e24fc` | 18 | `slow-nodes-fail` | failed `P5.sent_bytes` |
| 20:32-20:40 | `649e24fc` | 18 | `partitions` | failed `admission.withdrawal` |
| 20:33-20:40 | `649e24fc` | 18 | `link-300` | passed |
| 20:33-20:44 | `649e24fc` | 18 | `overload-churn` | failed `P5.goodput` |
| 20:34-20:44 | `649e24fc` | 18 | `overload --set parameters.relayed_nodes='off'` | failed `P3.repair`, `P3.repair_120_s`, `P3.standbys`, `P5.endings`, `P5.goodput` |
| 20:41-20:45 | `649e24fc` | 18 | `link-satellite` | passed |
| 20:41-20:46 | `649e24fc` | 18 | `link-evening` | failed `P3.repair_120_s` |
| 20:41-20:50 | `649e24fc` | 18 | `link-queue` | passed |
| 20:50-20:56 | `649e24fc` | 18 | `section-cost` | failed `liveness.active`, `resources.client_memory` |
| 20:49-20:57 | `649e24fc` | 18 | `churn-storm` | failed `P3.destinations`, `liveness.active`, `liveness.dead_peers` |
| 20:56-20:59 | `38fc0c65` | 18 | `smoke` | passed |
| 20:59-21:06 | `db4e0eb9` | 18 | `slow-nodes-fail` | failed `liveness.active` |
| 20:59-21:07 | `db4e0eb9` | 18 | `partitions` | passed |
| 21:00-21:07 | `db4e0eb9` | 18 | `crashes` | passed |
| 21:00-21:10 | `db4e0eb9` | 18 | `forwarder-failures` | invalid: 1.8% of the packets were late. No check failed |
| 21:01-21:13 | `db4e0eb9` | 18 | `nightly-absences` | passed |
| 21:07-21:13 | `db4e0eb9` | 18 | `heavy-churn` | passed |
| 21:00-21:14 | `db4e0eb9` | 18 | `two-homes` | failed `resources.node_memory` |
| 21:08-21:15 | `db4e0eb9` | 18 | `disk-faults` | passed |
| 21:01-21:15 | `db4e0eb9` | 18 | `once-full-nodes` | failed `resources.node_memory` |
| 21:08-21:18 | `db4e0eb9` | 18 | `relay-failures` | passed |
| 21:15-21:21 | `db4e0eb9` | 18 | `dishonest-nodes` | passed |
| 21:07-21:22 | `db4e0eb9` | 18 | `unreachable-signers` | passed |
| 21:18-21:25 | `db4e0eb9` | 18 | `resumed-uploads` | failed `P3.repair_120_s`, `P5.endings`, `P5.success` |
| 21:18-21:25 | `db4e0eb9` | 18 | `absent-holders --set seed=2` | failed `P1.verified_holders`, `P3.repair`, `P3.repair_120_s`, `P5.endings`, `P5.success`, `lookups.exact`, `liveness.active`, `liveness.healthy_peers`, `liveness.returned_peers` |
| 21:10-21:26 | `db4e0eb9` | 18 | `distant-signer` | failed `P1.verified_holders`, `P1.catalog`, `P4.debits`, `P4.reported_amounts`, `P5.endings`, `P5.success`, `lookups.exact` |
| 21:20-21:27 | `db4e0eb9` | 18 | `hung-disks` | failed `liveness.failed_disks` |
| 21:21-21:28 | `db4e0eb9` | 18 | `mass-join` | failed `P1.group`, `P1.handoff`, `P3.repair_120_s`, `P3.destinations`, `P5.endings`, `P5.success`, `liveness.active` |
| 21:19-21:28 | `db4e0eb9` | 18 | `interrupted-blocks` | passed |
| 21:20-21:31 | `db4e0eb9` | 18 | `mass-failure` | passed |
| 21:18-21:32 | `db4e0eb9` | 18 | `slow-downlinks` | failed `P1.catalog`, `P3.repair`, `P3.repair_120_s`, `P5.endings`, `P5.success` |
| 21:22-21:36 | `db4e0eb9` | 18 | `mass-restart` | failed `P3.destinations`, `P3.mass_restart` |
| 21:28-21:38 | `db4e0eb9` | 18 | `nat-restarts` | passed |
| 21:51-21:56 | `055090bb` | 16 | `absent-holders` | passed |
| 21:51-21:57 | `055090bb` | 16 | `resumed-uploads` | passed |
| 21:50-21:59 | `055090bb` | 16 | `link-queue` | passed |
| 21:51-22:03 | `055090bb` | 16 | `overload-churn` | failed `P5.goodput`, `liveness.active` |
| 21:50-22:05 | `055090bb` | 16 | `distant-signer` | passed |
| 21:59-22:06 | `055090bb` | 16 | `partitions` | passed |
| 22:00-22:06 | `055090bb` | 16 | `crashes` | passed |
| 21:59-22:10 | `055090bb` | 16 | `forwarder-failures` | invalid: 1.5% of the packets were late. No check failed |
| 22:06-22:11 | `055090bb` | 16 | `heavy-churn` | passed |
| 22:07-22:12 | `055090bb` | 16 | `dishonest-nodes` | passed |
| 22:05-22:15 | `055090bb` | 16 | `relay-failures` | invalid: 1.2% of the packets were late. No check failed |
| 22:10-22:16 | `055090bb` | 16 | `disk-faults` | passed |
| 22:16-22:24 | `e39e3e56` | 8 | `link-queue` | passed |
| 22:16-22:26 | `e39e3e56` | 8 | `forwarder-failures` | passed |
| 22:26-22:35 | `e39e3e56` | 6 | `relay-failures` | passed |
| 22:26-22:39 | `e39e3e56` | 5 | `slow-downlinks` | invalid: 1.9% of the packets were late. No check failed |
| 22:26-22:40 | `e39e3e56` | 5 | `mass-restart` | passed |
| 22:40-22:46 | `e39e3e56` | 12 | `mass-join` | passed |
| 22:46-22:52 | `e39e3e56` | 6 | `hung-disks` | passed |
| 22:46-22:53 | `e39e3e56` | 6 | `slow-nodes-fail` | passed |

## The simulator's campaign

All 10,000 seeds ran at `055090bb`. Five failed, and each replays. Only the first was traced.

| Seed | Scenario | First violation |
|---|---|---|
| 1598 | `random-parameters` | Tables admit a node behind a stateful NAT |
| 2390, 8511 | `random-parameters`, `restarted-relays` | An upload sends a copy to a node that is neither member nor standby |
| 8894 | `random-parameters` | An undialable, nearly full node with 15 active positions is not in its expected state |
| 9106 | `tiny-network` | A dialable node with 16 active positions is not in its expected state |

## The failed checks of P1 and P4, traced

`distant-signer` in its old form, which kills three of five log replicas, ran again at `ebe9fd10` on busy cores, and failed the same seven checks. None is a wrong answer:

| Check | Why it fails |
|---|---|
| `P1.catalog`, `P4.debits` | `ls` and `wallet balance` end with `ledger_unavailable` and status 75, so nothing can be compared |
| `P1.verified_holders`, `P4.reported_amounts` | They are required, and have no case without a finished `verify` or a balance |
| `P5.endings`, `P5.success`, `lookups.exact` | Uploads end with status 75 and are repeated, and `verify` waits for the ledger, until the run ends |

`absent-holders --set seed=2` passed every check at that commit, at a load average of 30 to 60. Its earlier failure was not reproduced.
