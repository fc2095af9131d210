# The checker

## Problem

A test that calls the product's ranking, verification or storage code agrees with that code's
mistakes. The checker was therefore written from the promises and `docs/` alone. That also tested the
docs: placement, signed bytes, segment records and the books all verified on the first run.

## When was a receipt signed?

A receipt has no time, yet two checks need one: whether its signer was in the group, and whether a
power loss came after it.

| Option | Result |
|---|---|
| The start and end of the `put` | An upload spans the outage, so no receipt is certainly older than the restart. The check of power losses would see only finished uploads, whose syncs are long done. |
| The payment's time in the books | Only a lower bound: payments run ahead of the upload. |
| Progress lines | They count bytes and name no address. |
| **Poll the home's `saved_chunks` each second** | An upper bound within 1 s, and goodput over time as well. |

The checker uses the last with the second. `crashes` gave 202 receipts that preceded a power loss.

## Which group is the true one?

Views lag, so one instant's group would accuse correct nodes. The checker refutes a rank only with
nodes that every view must have contained throughout the receipt's interval. For repair it uses
nothing that nodes report: a healthy node counts with all its positions, so a node that wrongly stays
inactive cannot excuse itself.

The ranking widens a prefix range over one sorted list of positions. A synthetic record of 30,000
nodes, 613 hosts and 1,000 sampled chunks took 34 s and 1.1 GB on a loaded machine.

## What it found

| Scenario | Finding |
|---|---|
| `disk-faults` | On all 6 full disks, deleted chunks were punched but stayed in the index. One node still listed such a chunk 155 s after its disk recovered, so repair skipped it. Only reading the segments showed this. |
| `overload` | With saturated 5 Mbit/s uplinks and no fault, tables dropped healthy peers 25 times. |
| `overload` | Up to 470 member copies were missing, the oldest for 225 s, until the load ended. |
| `overload` | Four readers got 3 to 4.5 MiB/s each from an idle network that can give 15, and missed the 120 s of the final reads. |
| `overload`, after confirming dials were hedged | Still 4 evictions, and 78% of the peak goodput. One client waited 56 s for a chunk that all its members had, on an idle network. |
| `overload` at e6d1470 | One eviction, 78% again, and the final reads still too slow. |
| `overload` at b1091c1 | Passed, in one run: no eviction, and 86%. |
| `partitions` | 7 of 12,397 copies went to nodes outside the standbys, within 25 s after those nodes' partition healed. |

## Where the checker was wrong

Each of these rules failed a run and was then changed. No scenario was. A second reader accepted
the changes, and the exemption after a partition only as a stated limit in `docs/design/replication.md`.

| First rule | Why it was wrong | Now |
|---|---|---|
| A window is overloaded if running `put`s have twice the capacity in uplinks. | In the last window the clients had too few bytes left to reach 80% of the peak at any speed. The run scored 66%. | They must also have enough bytes to fill the capacity. The same record scores 81%. |
| 120 s of repair, always. | It is promised only while bandwidth is not the limit. | It counts from the end of an overload. The 600 s do not. |
| A corrupted copy that a read finds is late at once. | One was found in the run's last second, and refetched within 34 s. | It is timed from its detection. |
| A signer keeps the chunk. | A full disk may delete a copy that 5 nearer nodes hold. | Such nodes are exempt; in exchange every node, not only a member, must have all that it lists. |
| A node's view is right as soon as its partition heals. | Nothing promises that. | Its copies are not judged for 60 s. |
| A restarted node is active in 120 s. | One took 151 s while its co-holders were partitioned; the docs allow 5 minutes. | 120 s from the last heal. |

One rule was too weak. `P1.group` passed chunks that were saved before enough nodes were established
to refute any rank. A falsified record that passed revealed it; such chunks are no longer cases.

## Changes to the scenarios, before their first valid runs

- `heavy-churn` saturated the shaper while eight clients uploaded at 100 Mbit/s: 6% of its packets
  were late with 8 threads at MTU 9000, and under 1% with 16 at MTU 16384. 16 threads are
  now the default, and `churn-storm` has that MTU too.
- `dishonest-nodes` lacked two behaviors, and `refused-quotes` is new.
- No scenario made a read fail, so `P2.errors` had no evidence. `mass-failure` is new.

On a machine with other load, `nice -n -10` alone did not help: 18% of the packets were late. With
`kernel.sched_autogroup_enabled`, a nice value acts only within its session.
