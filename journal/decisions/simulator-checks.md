# When a promise applies in the simulator

## Problem

Each promise has a condition ("while a holder is alive", "its current group"). A check that is
stricter than the promise fails correct runs, and the temptation is then to loosen it until the seeds
pass. A check that reads the nodes' own views passes whenever the nodes agree on something wrong.

## Decisions

**Loss is decided at the fault, not at the end.** The obvious rule, "a chunk must be readable if a
live disk has it", excuses a product that deletes its last copy. So a chunk becomes exempt only when
a fault removes a copy and no running node has another one, and stops being exempt when a copy
returns. `P1FailsIfNodesDiscardAChunkWithoutAFault` is the case that the obvious rule misses. This
is stricter than P1, which speaks only of receipt holders.

**P3 is checked together with convergence.** The true group is ranked by published active positions.
Alone, that lets a node that stays `syncing` forever satisfy P3 by never being a member. So every
dialable node must also be active with all its positions, within the same 10 minutes.

**Views may lag by 90 s, in one direction only.** "Outside the group" means that enough nodes are
nearer which have been stable for 90 s. A dead node leaves the true ranking at once and a new one
counts only after 90 s, so every correct view is accepted. In the storm nodes only leave, and the
check is exact.

**Tables are checked on every change notification,** on the node's own thread. A scan of all tables
once a second would read 12 million entries each time at 20,000 nodes.

**Random runs draw a subset of the fault kinds,** so that some runs repeat two or three kinds many
times.

## What the campaigns found

Seeds are specific to a commit. Of the first 2,100, about 1 in 130 failed. After the first five
rows below were fixed, 5 of the next 26,000 failed: the other four rows, and one wrong check.

| Symptom | Cause | Changed |
|---|---|---|
| A node behind stateful NAT entered tables 2 s after the network's first start | it waited only 1.5 s for an uncontacted witness | routing |
| A restarted node stayed `probing`, or `unreachable`, for over 10 minutes in a network of 6 to 24 nodes | dead contacts counted as uncontacted witnesses, and ruled out the live ones | routing |
| A silent peer that kept sending pings was evicted after 61 s | its pings earned it three more dials | routing |
| Chunks went to far nodes: with 1 position among 41 nodes, and about 50 times in 20 s in a storm of 3,000 | the holder map ranked addresses beyond the neighborhood that the table knows fully | replication |
| A node evicted healthy peers up to 9 s after its own link had returned | the deciding dial had started during the outage | routing |
| A node whose address changed 0.2 s into its join became active and fetched chunks that were not its own | all its admission dials were lost, and a table that lacked under half of the neighbors counted as complete. A syncing node now repeats a dial that timed out, which delays a join by 5 s if a listed neighbor is dead. The scenario `interrupted-join` fails 25 of 30 seeds without that, and none with it | routing |
| A read returned `not_found` for a saved chunk while all its holders were leaving | the new members compared their empty cells, agreed, and denied the chunk. A node now answers `unavailable` for 5 minutes in a cell that it took over. Only 1 read in a whole campaign met those few seconds; the scenario `group-outage`, written afterwards, fails 24 of 24 seeds without the change and none with it | replication |
| An `unreachable` node behind NAT passed a later self-check | one of its lookups contacted the witness between the request and the dial | routing |
| The same, among 9 nodes | its test for a NAT had been inconclusive, so it accepted a contacted witness | routing |
| A node that resumed from a pause fetched chunks that were not its own (`tiny-network`, seed 6964) | it evicted a peer's old endpoint while it dialled the new one. The eviction closed all connections to that key, the aborted dial counted as the peer's failure, and the table lacked the peer for 20 s. Such a dial is now repeated | routing |
| Idle traffic peaked at 3.1 times its mean, 100 s after all nodes had started together (`synchronized-start`, seed 24293) | a wave of neighborhood refreshes, which 25% of jitter had not spread, met several self-checks. Averaged over 160 seeds, the wave was 1.39 times the mean. Spreading the self-checks, my first guess, left it at 1.37. A jitter of 50% for the refreshes gives 1.20, and the highest peak fell from 2.96 to 2.51 | routing |

## Two checks that were wrong

- Transfers were first recorded when the receiver asked for the payload. A node that had been paused
  for minutes read a request whose sender had long given up, and that counted as a chunk sent to an
  outsider although no byte moved. They are now recorded when the sender starts. The mirror image
  followed 12,000 seeds later: a paused sender answered a request that had been right when it was
  made. A transfer is now judged at the time when its event was due.
- The recipient check exempted partitions but not a node whose own link had been down, which is a
  partition with one node on its side. Such a node has evicted its peers, and by design copies the
  chunks that it believes to be rare. It is now exempt for 90 s, as after any partition. The model
  makes this more frequent than it would be: a dial that starts during an outage is lost, whereas
  TCP would retransmit its SYN.

## A read check that saw the future

The read check looked for a stable holder at the end of the 1 s step in which a read failed, so it
also counted a replica that arrived after the read. In `group-outage`, seed 7939 of commit `e7c34e0`,
all 7 holders were off until 268.5 s. With timestamps added to that commit, and the same trace digest:
the read last asked the nearest member at 270.080 s, failed at 270.674 s, and repair wrote the replica
there at 271.216 s. The check ran at 271.459 s.

| Rule: a stable holder had the replica at | Verdict |
|---|---|
| the read's start | Looser: a read that retries for 20 s could ignore a replica for all that time. |
| the read's end | Still wrong when the replica arrives while the last pass waits for other nodes, 0.6 s here. |
| the read's last request to that holder, or its end if it sent none (chosen) | It excuses only a replica that did not exist when the holder was asked. |

With the chosen rule that seed passes at that commit. `LateReplicaTest` has the two cases that must
fail and the two that must pass.

A review added that the excuse ends 20 s before the read does. It also found a false alarm
in 1 of 1,500 seeds of `group-outage` (515 at commit `26d2096`): requests are recorded by
client and address, so a concurrent read of the same chunk by the same client counts as a request of
the failed one. Each concurrent read that has not failed now accounts for one request after the
write, with which that seed passes at that commit. A failed read's own single request after the write
can hide behind such a read.

## A figure that says less than it seems to

Repair bytes divided by the bytes on the dead nodes is 0.04 in the storm, because standbys step in
and their refill waits an hour. That ratio would hide a repair that sends everything ten times. The
check therefore divides by the distinct replicas that repair made, and the recipient check ensures
that each of those was needed. The scenario `repair-traffic` sets the refill delay to 30 s, to cover
the refill too.

## Earlier storms

The storm at `2ebc85a` is in [results-0.1.0.md](../measurements/results-0.1.0.md#simulator). Its read p99 of 41 s was not investigated. These ran
before the changes of [join-cost.md](../measurements/join-cost.md), without a violation:

| `make sim-storm`, seed 1 | 3,000 nodes (commit 5bb2780) | 30,000 nodes (commit ae64ef1) |
|---|---|---|
| All nodes active or `unreachable`, after the last start | 11 s | 14 s |
| Undialable nodes ever in a table | 0 of 1,000 | 0 of 10,000 |
| Exact lookups, before and after the storm | 20,000 of 20,000 | 20,000 of 20,000 |
| Queries per cold lookup | 3.6 | 5.4 |
| Peers per table, mean / max | 456 / 481 | 581 / 613 |
| Idle bytes sent per second, mean / p99 / max | 2,524 / 3,978 / 4,624 | 2,567 / 4,255 / 7,692 |
| Idle bytes received per second, mean / max | 2,493 / 4,585 | 2,524 / 6,021 |
| Idle dials per second; outbound connections, mean | 0.35; 88 | 0.36; 91 |
| Nodes dropped | 150 | 1,500 |
| Uploads and reads; failed calls | 4,313 and 6,386; 0 | 42,822 and 63,606; 0 |
| Time to save a chunk, p50 / p99 | 2.5 / 5.7 s | 2.6 / 5.4 s |
| Chunks saved; lost | 24,313; 0 | 242,822; 0 |
| Every chunk on its whole group, after the last drop | 41 s | 52 s |
| Repair bytes; their ratio to the missing replicas | 451 MiB; 1.00 | 4.1 GiB; 1.00 |
| Replicas on the dropped nodes | 11.3 GiB | 113 GiB |
| Peak memory of the simulator | 0.8 GiB | 9.0 GiB |

## Faults that other systems have shipped

Each of these scripted scenarios repeats a public report.

| Scenario | Report |
|---|---|
| `talkative-joiner` | maidsafe/autonomi #2947: a dial-back passed through an open NAT mapping |
| `contacted-only-firewall` | libp2p/go-libp2p #3467: it came from a contacted address |
| `silent-peer` | libp2p/go-libp2p-kad-dht #811: silent peers were never evicted |
| `dead-peer` | saorsa-core #100: gossip refreshed a dead peer |
| `restart-claims` | saorsa-core #152: a sparse table claimed half the key space |
| `synchronized-start` | saorsa-core #109: synchronized timers caused bursts |
| `slow-member`, and the lookup check | ant-client #4, ant-node #140: speed or reachability changed the ranking |
| `black-hole` | ant-client #25, ethersphere/bee #1651: a silent node blocked an upload |
| `mass-join` | ant-node #252: busy peers were penalized |
| `hidden-group` | ethersphere/bee #5400: an outsider signed a receipt and dropped the chunk |
| `repair-traffic` | maidsafe/autonomi #448: replication went to every peer |
| `slow-links` | ant-node #69: payloads queued without a bound |
| `full-disks` | ant-node #202: full nodes fetched what they could not store |
| `lagging-member` | ant-node #134: pruning needed every member |
| `price-rise` | ant-node #127, #130: payments were judged by a node's current price |
| `stalled-disk` | storj/storj #4567: a disk check without a timeout |
