# What a storm costs replication

[The run with 30,000 nodes](../measurements/scale.md) saturated its machines. This page is replication's share of the cause;
[storm-dials.md](storm-dials.md) is routing's.

## What the record shows

Repair moved 181 GB, although the killed nodes held 105 GB. **Little of it can have been the repair of
deaths**, which standbys absorb. The 158,399 failed forwards alone are 166 GB, both counts rose together, and
the bytes went to the slow machines:

| Machines, by load early in the storm | Fetched by repair per node, MiB | Nodes that blamed their disk |
|---|---|---|
| Least busy tenth | 2.8 | 0 |
| Sixth tenth | 4.8 | 0 |
| Ninth tenth | 14.7 | 18 |
| Busiest tenth | 33.4 | 127 |

A coordinator abandoned a forward after 3 s, or four typical forwards. The slow receiver then got the same
chunk by offers or comparisons. Those nodes that blamed their disk were on 11 machines, and one that I traced
needed 8 minutes to get its positions back.

## Method

A temporary simulator scenario on af68efc counted requests and dials by method for 420 s: 1,000 nodes, 667 of
them dialable, and 12,000 chunks. It ran idle, with 50 kills in 300 s, with about 2,000 uploads, and with both
on 20 shared cores of which 2 were 2.5 times slower. Each figure is from one run of seed 1.

| Change | Measure | Before | After |
|---|---|---|---|
| Comparisons cause no further ones | `SummarizePatterns` per death | 7,900 | 1,310 |
| | `ListPattern` per death | 1,377 | 143 |
| | Dials per death | 407 | **406** |
| The same | Comparisons in 5 minutes among 29 nodes, one of them silent; 870 are routine | 33,592 | at most 1,044 |
| Routine comparisons use open connections | Their dials, when idle | 13,233 | 3,012 |
| The ring of offers omits the coordinator | Offers per chunk; their dials | 14; 5.0 | 6; 2.6 |
| All of these, and slow forwards finish | On shared cores: failed forwards | 439 | 28 |
| | Chunks moved by repair | 699 | 276 |
| | Evictions (17,290 without the CPU model) | 18,958 | 17,297 |
| | Busiest core in the last minute | 100% | 46% |
| | Violations | 38 | 0 |

The offers alone did not end the overload: with only that change the busiest core stayed at 100%. The gain of
finishing slow forwards was not measured apart from the comparisons.

## Comparisons

**The cost of a death grew with every earlier one.** Among 60 nodes, the six first deaths cost 5,011 to 26,187
comparisons in 90 s each; now each costs under 2,000, of which about 500 are routine. A death leaves standbys
that wait an hour for their refill, and so differ from their co-holders. A request with a higher count made
such a standby check the caller. That check found the caller's own waiting cells to differ, and each difference
started a survey of all six holders, whose requests again carried higher counts.

- A higher count is now ignored where a pending refill explains it.
- A peer that has fewer chunks, or did not answer, is compared again alone. My first version forgot that list
  of peers if the cell also had a difference, and still made 2,298 comparisons in the second row's test.
- A timeout on an accepted connection is no longer reported to routing.

The dials per death did not fall. I expect that they are those of the promoted standbys and of the check of
each new holder, and kept both: the second finds a chunk that only the new holder has. Limiting those checks to
one dial in 10 s for overloaded nodes changed the mean load of `shared-core-storm --nodes 500` by at most 0.2
points on two seeds, and was dropped. Those runs were not saturated.

## Offers

Each holder offered each upload to the next two, which cost more dials than its votes and forwards together.

| Option | Verdict |
|---|---|
| Offer only over open connections | Not built: a node that dials all its co-holders would get no offer. |
| The coordinator announces success | Not built: a new request, which would need the receipts as evidence. |
| **The coordinator repeats its failed forwards, and the other six form a ring** | Chosen. It covers any one failed or dishonest holder, as before. |

No holder offers a chunk to its coordinator now, so the coordinator checks its own copy after forwarding.

`OneCopyOfAnUploadReachesAllHoldersOnce` failed on 5 of 120 seeds, always on its 60 s and never on a count. A
pushed copy waited 12 s for forwards that had long ended. With 4 s the median is 36 s instead of 42. **One seed
still takes 76 s**, and I did not find out why.

## The disk of a starved node

A probe's result waits in the loop's backlog, while its timeout does not. The probe now fails after 30 s in which
no write finished and a no-op on a worker thread, once a second, always returned within 0.5 s. After 180 of those
it fails regardless. That the real probes waited for CPU time is an inference from the machines' load. In
`disk-faults`, both hung disks and all five failing ones were still withdrawn.

The scrubber's read every 10 s cost about 2% of a real machine. It now yields while the store grows, unless the
monthly pass needs the read. That gain was not measured.

## Not changed

- **Copies on the 8th to 10th node** appeared in the simulation only together with evictions of live peers. A node
  cannot tell those from deaths.
- **The 132 chunks that missed 120 s** were not traced one by one.
- **The holder map** took 0.7% of a node's CPU in a real storm.
- **A repeated receipt** still reads and hashes the copy, since any cached verdict could cover a copy that has
  been damaged since. The 4.9 s of [results-0.1.0.md](../measurements/results-0.1.0.md#other-commands) are 10 GiB from one shared disk, which
  gave `verify` 2,900 MiB/s. More concurrency could therefore save about a quarter, and was not tried.
- **Corruption in a cell that awaits its refill** cannot be left to `invalidate_cell`, which would start the whole
  refill. Every corrupt chunk now takes both paths instead.

## The read p99 of 41 s

It is the final check, in which each client starts 100 reads of 1 MiB at once. That takes 42 s on a link of
20 Mbit/s. In `storm --nodes 450` at 26d2096, the 642 reads of the workload had a p99 of 2.1 s, and the 500 final
ones 42.8 s.
