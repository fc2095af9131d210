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

## Judging the promises as they are worded

Release 0.1.0 passed this checker and still broke P1, P3 and P4. Each exemption had been added to stop a
false alarm, and was wider than its reason. They were replaced by narrow rules, and the rest by named grace periods.
A case is judged first with none, and the report counts a minimal set that makes it pass, so a bound that
is always needed, or never, shows.

| Exemption | Options | Choice |
|---|---|---|
| One chunk without a healthy signer excused a failed read of its whole upload. | Map byte ranges to chunks, which needs a second manifest decoder; or use the address in the error. | The address. An error without one is undecided if any chunk could excuse it. `mass-failure` and `absent-holders` had no such case. |
| A successful read proved every chunk, until parity could replace one. | Disable parity in tests, which tests another product; or use the inventories. | `P1.handoff` requires a reachable copy. |
| Any corruption or full disk excused all copies of that node. | List the intact records before and after, which races with writes; or find the record at the corrupted offset. | The offset. A full disk excuses only the copies that left its list, and only if 5 others list them. |
| Evidence came from `receipts`, which needs a link. | A new command, which the released client lacks; or copy each row from the home as it appears. | The rows. That also covers lost homes and second homes. |
| Payments were counted by address. | Compare the ledger's tags, which trusts the mechanism under test; derive each chunk from the source, which needs a second archive writer; or count. | Count rows against the link's chunks. An unfinished upload has no link, but variant keys are public, so its stored bytes give the other addresses. All 16 variants are 120 hashes of 1 MiB per chunk, so it searches the first 4. |
| Only nodes that said they were active refuted a rank. | | After 120 s of health a node counts whatever it says. |
| A lost host made the run invalid. | Treat it as one more fault, which moves the end of churn and so would excuse a repair that was already late; or split the periods. | Repair is judged before and after each loss. |

No scenario could leave one chosen signer alive, because node ids, and so groups, exist only at run time. Killing enough
random nodes does not work either: it also makes the survivor one of the nearest. `kill-holders` chooses at run time.

### What the released programs then failed

| Scenario | Finding |
|---|---|
| `distant-signer` | A read 8 s after the kills failed: none of the 20 nearest nodes had the chunk. |
| `two-homes` | Each of four uploads got two links, and the accounts paid for 63 to 73 chunks instead of 61. |
| `unreachable-signers` | 9 of 12 nodes behind NAT became active after a restart. 65 of 366 chunks lacked a majority of reachable members, and 66 were not on their groups after 10 minutes. |
| `once-full-nodes` | 50 quotes were too high, such as 676 by a node that owed under half of its capacity. |
| `absent-holders` | 18 reads repeated an unchanged progress line without a reason, some for over 50 s. |
| `absent-holders`, `resumed-uploads` | 44 chunks had no quotes: a retry within one `put` discarded those of the payment. |

### Wrong guesses

- `once-full-nodes` was expected to fail its uploads with `price_too_high`. It passed every check, since a client
  can move a chunk to a cheaper group. `P4.surplus_price` therefore judges the quotes themselves.
- `distant-signer` first had 100 nodes in 40 subnets. The survivor ranked 24th, yet a read 8 s later succeeded, probably because a reader's
  20 nearest nodes are of distinct subnets. It now has 170 nodes in 100 subnets.
- A broken build whose nodes keep signing after their ports close passed `P1.group`. The client had paid for its chunks
  before the ports closed, and a receipt's earliest time was its payment. It is now also bounded by the signer's last inventory without the chunk.
- The simulator's first rule allowed one paid variant per content, and failed 1 of 320 seeds. There, different accounts
  had uploaded the same bytes, which their different keys make impossible in the product. The rule is per account.
- On a saturated machine, 74 chunks seemed to have signers from outside the run. Ids came only from the
  event of a node's start, which was missing for those. Status samples now give them too.
