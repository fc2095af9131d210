# The main job at full size, on volunteers' links

## The question

The runs of 30,000 nodes got 96% of a gigabit, but with an MTU of 60,000, no link limit on any node, and `--bwlimit` as the uplink.
The one run with home links, [`main-job` on 32 cores](where-the-time-goes.md), got 14%, and its overloaded runner is a suspect.
**What share of its link does a client get among 30,000 nodes that have home links, CUBIC and an MTU of 1,500, and what does it wait for?
And do uploads continue when a fifth of all machines vanishes at once?**

One machine carries about 1,200 nodes. Only at the full size does nearly every chunk need new connections, both from the client and among
64 sections, and only there do the client's measurements of coordinators fail to accumulate. A section on 11 machines rehearses the scripts first.

## The run

The scenario `home-links` at `f9b22bd3`, once; it is valid. It had 484 node hosts with 62 nodes each, nearly all of two cores, 10 client hosts and the ledger's, and took 604 core-hours.
Round trips were 25 to 160 ms, with 0.2 to 0.5% loss each way. A third of the nodes was undialable. Within six minutes 1,557 nodes died, during the first uploads. Later, 97 hosts were destroyed at once.

It is a stand-in. **The gigabit clients' first hop had an MTU of 9,000**, since these machines cannot send a gigabit in smaller packets; real links should give them less. Files had 8 GB, not 80, and were
streams that `cat` read back. Stores were small, no NAT was stateful, and processors differ by up to a factor of 2. As a control, plain TCP from those clients' hosts reached 1.6 to 1.9 Gbit/s.

Times are seconds. A transfer's limit is its bytes over its link; headers and parity add 6% to that.

| Phase | Limit | Half | 90% | Last | Computing | Link busy | Waiting for |
|---|---|---|---|---|---|---|---|
| 30,000 nodes join | about 1, for ten round trips | 45 | 66 | 93 | hosts 26 to 48% | not measured | their self-check and siblings. The last five started when the sections were nearly full |
| 12 cards of 280 MiB, at 20 Mbit/s | 117 | 133 | 135 | 136 | 0.08 cores | 95% until the tail | the link. No long tail |
| 6 cards of 1,400 MiB, at 100 Mbit/s | 117 | 133 | 134 | 134 | 0.24 | 95% until the tail | the link |
| They are read back | 117 | 134 | 135 | 135 | 0.19 | 95% until the tail | the link |
| **8 GB at 1 Gbit/s, default options** | 64 | | | **146 (44%)** | 0.8; the busiest thread 0.25 | from 23%, to 75% after two minutes | **the steps before the transfer**; see below |
| The same with `--nat-entries 200000` | 64 | | | **92 (70%)** | 1.2; 0.36 | 71 to 86% | **memory**, which was at its limit of 271 MiB |
| That with a limit of 2 GiB: one changed constant | 64 | | | 73 (88%) | 1.7; 0.49 | 91 to 99% | the link. It took 1,939 MiB |
| **They are read back**: default; with that option, twice | 64 | | | **121 (53%)**; 87, 94 | 0.6; 1.0 | about 57%; 80, 74% | not isolated. No chunk waited for a slot |
| 4 cards at 100 Mbit/s, while a fifth of the hosts is destroyed | 117 | 141 | 142 | 142 (83%) | 0.26 | down to 57% for 10 s | timeouts of dead nodes |
| Repair after that loss, by node; sampled every 30 s | 1 | 67 | 67 | 292 | hosts 44 to 58% | not measured | evictions. All 1,395 sampled chunks were on their groups after 100 s; the last copies were not traced |

| Single requests: typical; slowest 1% | Until the first byte, or the coordinator has it | Until the end |
|---|---|---|
| A range of 1 MiB, quiet: 176 reads | 0.65; 2.2 | 1.3; 3.1 |
| In the storm, beside uploads on the same host: 520 | 0.88; 4.2 | 1.6; 8.1, and once 18 |
| In the first minute after the loss: 116 | 0.84; 4.2 | 1.5; 8.4 |
| A chunk of the default gigabit upload, from its slot; then its forwarding | 0.66; 2.4 | 1.1; 6.4 |
| Forwarding by a fiber; cable; dsl coordinator, typical | | 0.9; 1.6; 3.8 |
| A chunk at 100 Mbit/s and an MTU of 1,500 | 2.3; 10.5 | 1.3; 7.1 |

During the uploads a node computed 0.3% of the time, and its uplink was 0.8% busy. No host waited for its disk over 1% of the time. The median host was at most 58% busy, and the worst 97%, mostly with time stolen by other tenants.

## What it shows

**The machines wait. The network is almost idle, and the client limits itself.**

- In the default gigabit upload, no chunk waited for a slot or for credit, and memory was half free: a median of 41 of 76 flows, and 173 of 341 MiB. So the chunks were in their lookup, quote or payment.
  The log does not time those. The windows of those stages follow the achieved rate, which would explain the slow rise. With `--nat-entries 200000` the rate was 71% from the first seconds, so the default's 512 connections or its dials are involved.
- **Each chunk costs two lookup answers**, in both directions: 15,142 for 7,787 chunks. A section's list does not replace them at this size.
- A gigabit upload used over 3,000 coordinators for 7,800 chunks. Coordinators with dsl took 8% of the chunks, and four times as long.
- The ledger's host of four cores was 44 to 71% busy for the first three minutes of the uploads, and 10% afterwards, at similar rates. A census is the suspect. It overlaps the first two gigabit uploads, but not the third.

34 of the 38 checks that the run exercised passed, with all 25 of P1 to P5. It did not exercise 11 others of those, among them `P1.stored` and `P4.rows`. Two failed by design: the destroyed hosts, and the changed client's memory. The other two are one relayed node, which was without a relay after the loss and active again 160 s later.

Not usable: the client of 300 Mbit/s got 72%, but plain TCP from its host reached only 276 Mbit/s. The twelve small cards were read two to a host, probably at the tunnel's limit too.
