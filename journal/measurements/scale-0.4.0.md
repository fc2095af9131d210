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
