# Rehearsals for 30,000 nodes, release 0.4.0

## The question for many machines

On 32 shared cores, `saturated-cores` showed that joins are still slow when the cores are busy. In `full-scale`, 39 nodes share one core, of which a tunnel takes half.
Nodes now keep a connection to every sibling, punch holes and rank 4,096 slots instead of 1,024. **Does such a host still carry its nodes through the start,
and through the moment at which a whole host goes silent with all its kept connections open?** One machine cannot say: it has no tunnel, its namespaces refuse CUBIC, and the 97 GB of stores of
`two-sections` do not fit beside its 940 nodes. The smallest run that has full-sized sections and a silent host is `two-sections`, on 26 hosts for 20 minutes.

## Runs

One run each. Both are valid, and passed every check.

| | `one-section` | `two-sections` |
|---|---|---|
| Code | `cbd86d62` | `88804461` |
| Where | one overloaded 32-core machine, with Reno in place of CUBIC | unchanged; 24 node hosts and a ledger host of one core, and a client host of four |
| Paths | the test bed's | three sites: 25 ms within one and 80, 100 and 160 ms between them; 0.2 to 0.5% loss; MTU 60,000 |
| A join, s: median; slowest | 38; 83 | 47; 85 |
| A card's share of its uplink | 95% | 94.6 and 94.9%; 93% in the peak |
| Repair after the last failure, sampled every 30 s | 28 s | 3 s |
| An idle node's share of a core, median, soon after the start | 0.30% | 0.27% |
| Hosts busy, median and maximum: idle; in the storm | | 39 and 71%; 53 and 77% |
| Peak memory of a node; of a client, MiB | 34; 424 | 55; 387 |

So the hosts carry their nodes. No node backed off for a NAT table.

**The guess that kept connections would lower the idle cost is not confirmed.** The run of 7,500 nodes with 0.2.0 had 0.20% and 0.21 dials a second, and this one 0.27% and 0.42.
They did not run side by side, and processors differ by a factor of 2. `section-cost` on both releases in turn would decide it.

Neither run had a gigabit client. With the ledger on one core, [1,260 payments a second](ledger-throughput.md) had a p99 of up to 2.4 s, so `full-scale` should give it two.

`four-sections` then ran unchanged at `023374c4`, on 32 quiet cores. It was valid, and passed every check.

## The question for the full size

**Do 64 sections, the bootstrap nodes, the ledger and one client's dials hold together, through the storm and 1,260 chunks a second?** One machine carries about 1,200 nodes.
A smaller cluster cannot say either: the ledger's and the bootstrap nodes' load grows with the node count, and only at the full size does nearly every chunk of a gigabit client need new connections.
The scenario names 760 node hosts, 16 client hosts and one for the ledger, and lasts 36 minutes.

The first attempt did not start: 777 machines were refused, since at most 500 were available. So the nodes run on 400 hosts of two cores. That is about the planned
number of nodes per core, but **75 per machine instead of 30 to 50**.

## The full size

`full-scale` ran once, unchanged, at `023374c4`, on the paths of `two-sections`. The ledger had 4 cores, the two gigabit clients 8, the other client hosts 6, and the hosts with bootstrap nodes 3.
Each host sent an empty datagram to every other one each 20 s, which keeps the tunnel's paths open. It took 703 core-hours. Its figures are at the end of this page.

**The run is valid, and failed two checks.** It also showed a limit that no check covers.

### A gigabit upload needed more than 512 MiB

| Upload | Descriptors | Peak, MiB |
|---|---|---|
| 8 GB at 100 Mbit/s, the largest of 40 | | 483 |
| 80 GB with default options | 277 | 514 |
| 80 GB with `--nat-entries 200000` | 4,118 | 588 |

Chunks may take 384 MiB. The last two rows give 20 KiB for a connection. I attribute about 60 MiB to the records of 30,000 nodes, which was not profiled. The chunks now get that much less, beyond a spare 32 MiB.
**That has not run at this size**, so its cost in goodput is unknown.

### Five chunks were repaired late, by the checker's clock

Three hosts were lost without a plan. The checker dates such a loss to the end of the host's log, and I had copied the logs only every nine or ten minutes.

| Host | Its log ends, s | Others evicted its nodes from | Chunks | They were on their groups at the sample of |
|---|---|---|---|---|
| 167 | 1,350 | 1,480 | | |
| 207 | 1,350 | 1,900 | 3 | 1,921 and 1,951 |
| 66 | 1,861 | 2,020 | 2 | 2,071 |

Each of the five had lost two holders in the storm, and had a third on such a host. So the network repaired them within a minute of noticing the loss, while the checker counted minutes in which the host still ran.
They also show that a standby that becomes a member is not replaced for at least ten minutes. That is [intended](../../docs/design/replication.md#who-should-hold-a-chunk):
the refill waits for `standby_refill_delay_s`, an hour, as `Repair.OneFailureCostsNoTransferUntilTheStandbyRefill` requires.

### A census slowed the payments

The 120 uploads of the peak saved about 550 chunks a second from 1,740 s on, and 1,400 from 1,800 s on. The ledger's census ran from about 1,620 to 1,793 s, and took 0.6 cores before any payment.
Its 30,000 handshakes ran on the event loop that also serves payments, on a host that lost a third of its time to other tenants. The coincidence is the only evidence; the ledger was not profiled.

Its calls to nodes, other than those of the log, now run on two threads of their own. For a start and a census of 120 local nodes, in three alternating runs, the event loop's CPU time fell from 185-219 to 74-79 ms.

The ledger also took 1.1 ms of CPU and, with its log, 460 bytes for each of the 697,482 payments, because real clients sent small batches.

## The questions for a second run

**Does a gigabit client now stay under 512 MiB without losing goodput, does the census leave 1,260 payments a second alone, and is every chunk repaired in 120 s?**
One machine cannot say: a client gets 30,000 records and 4,000 connections only from that many nodes, and only that many make a census long. `quarter-scale` would have a quarter of each.
Membership, the upload path and the ledger's journal have also changed since `023374c4`.

A smaller question comes first, since a wrong answer would waste the large run: **do hosts of this kind still carry 39 nodes a core through the start, and does the copy of a destroyed host's log date its loss?**
On one busy machine, joins in `section-cost` and `churn-storm` were late, which proves nothing either way. `one-section` on 14 machines is the smallest run with a whole section.

`one-section` passed every check at `4ce0b7b4`, on 14 machines, for 6 core-hours. A join took a median of 47 s and at most 82 s. A host that was destroyed at 946 s was dated to 931 s, its last sample.

## The second run

777 machines were refused again, so `full-scale` ran unchanged at `4fb75535` on the same 417 as before, for 701 core-hours. No machine was lost. [Results](../../docs/results.md#30000-nodes) has the figures.

| Question | Answer |
|---|---|
| Is every chunk repaired in 120 s? | Yes, by the first sample, 25 s after the last failure |
| Does the census leave the payments alone? | The slowest of the 120 cards rose from 73 to 93% of its link. I did not check that a census ran during them |
| Does a gigabit client stay under 512 MiB? | **No.** With `--nat-entries 200000` it fell from 588 to 433 MiB, but with default options it rose from 514 to 650 |

**The guess that records and connections explain the excess was wrong, or incomplete.** The calculation gave 472 MiB for the default options. The record has only the peak.
That upload stalled for three seconds, 173 s after its start, and the other one was not examined. A lead: `TransferWindow` adds 6 s of any rate above 150 MB/s, measured over 300 ms, so a burst after a stall raises the limit.
The burst that `--bwlimit` permits explains at most half of the 178 MiB. The default options also allow only 512 connections, so they open and close far more of them. Neither was tested, and the code is unchanged.

The first run's figures, at `023374c4`:

| Measure | Goal | Result |
|---|---|---|
| Two files of 80 GB at 1 Gbit/s, saved in the storm; read back whole | 85% | 96.8 and 95.9%; in 546 and 623 s |
| The slowest of 40 cards at 100 Mbit/s beside them; chunks saved per second | 85%; 630 | 96.2%; 710 |
| Then 120 cards at once: the slowest; chunks per second for two minutes | 85%; 1,260 | **73%**, as a census slowed their first minute; 1,421 |
| Sampled chunks that were on their groups 120 s after the last failure | all 7,023 | **all but five**, whose third holder was on a machine that was lost later than its log shows |
| Peak memory, MiB: a node; the ledger; the two gigabit uploads | 64; none; 512 | 55; 381; **514 and 588** |
| A join: median; slowest | 120 s | 45; 90 s |
| An idle node, median: share of a core; dials per second | | 0.12%; 0.2 |
| CPU of all nodes per saved chunk; of that, their idle cost | | 101; 29 ms |
| First byte of a range: p50; p99 | | 0.66; 2.3 s |
| Bytes of the large reads that relays carried, where no punch can succeed | | about 20% |
