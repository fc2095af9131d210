# Repair at year one: against 0.1.0, and against P3

All figures are simulated, one run each.

## Release 0.1.0

"Six times faster" rested on a model. `make sim-released-year-one` now runs the released code, with the links and the order of failures of the
same ten storms. Node ids differ. It ranks 8 million addresses on all 20,000 nodes, finds the busiest link, and stores a year's
chunks in the ranges that involve it. Only their nodes and 40 others run, without uploads, which favors that release.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Bound, hours | 7.6 | 4.9 | 6.2 | 4.7 | 14.6 | 4.9 | 5.7 | 15.6 | 4.5 | 14.6 |
| Still missing after 3 hours, % | | 34 | 46 | 35 | 78 | 37 | 45 | 55 | 32 | 44 |

Seed 1 ran to its end, in 23,495 s; `d56dc5a` takes 885 s, a 26th. The other seeds took at most 21 minutes at `6a104eb`, so each is over 8 times faster.

**The bound is no lower limit** where uplinks set it, because it lets only the survivors send. New copies are sources too.

## P3 with 30,000 nodes

`year-one-nat`, seconds after the last failure; P3 allows 600. The remaining bound lets each transfer start with the failure that calls for it.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Remaining bound | 334 | 125 | 83 | 128 | 96 | 111 | 409 | 1,217 | 236 | 835 |
| `3613f69`; seed 7 at `7096fca` | 215 | 290 | 535 | | 370 | 145 | **830** | 420 | | |
| An order that differs by node, and [the changes for slow links](repair-on-slow-links.md) | | | 545 | 480 | 355 | | **790** | 370 | | |
| Its bytes through relays, % | | | 4.1 | 2.4 | 2.8 | | 5.7 | 1.2 | | |
| Relays by a deadline, and the fastest one (`d56dc5a` before its last rebase) | 110 | 275 | 505 | 475 | 350 | 110 | **810** | 370 | 495 | 460 |
| Its bytes through relays, % | 0.6 | 1.9 | 7.6 | 5.6 | 5.7 | 1.3 | 8.5 | 1.5 | 8.7 | 7.8 |

At `d56dc5a` itself seed 7 takes 835 s, and seed 1 of `year-one-nat-dialable` 645 s. **So P3 is unmet at year one.** The stored size at which
it starts to hold was not measured.

Shortly before `6647fdf` the ten seeds took 145 to 565 s, those of `year-one-nat-dialable` 190 to 545 s, and seeds 1, 3 and 6 of `year-two-nat`
405, 830 and 265 s. Whether the code has slowed since, or the same seeds now draw other storms, was not established.

**Seed 8** ends with chunks that have two survivors on dsl. Their three new members fetched them in the same order, and so all at once from those two. Each
node now orders equal needs by XOR distance from its id.

**The relays were a wrong guess.** A node gave them up whenever its backlog fell under 2 minutes, which should make a long tail. Ending that gained
at most 40 s, cost 20 s in seed 7, and about doubled the relays' share. It was built without a trace.

**The trace of seed 7** shows the real limit. At the last failure 510,000 replicas are missing, on all 428 nodes. After 10 minutes only 17 nodes
lack any, and the seven that lack most have 64 bands and fiber links. The last one is dialable. It lacked 6,933 chunks, and fetched 5 a second while the section was
busy and 11 when it was nearly alone: 5 to 10% of its downlink. The payload pool allows it 14 transfers, so each took up to 1.3 to 2.7 s, and a request that waits at
a busy source or runs on a slow one holds one of them. Not tried: more transfers, no slow sources while all 14 run, and at most 32 bands.

## The cost of a run

A seed takes 5 to 20 CPU-minutes. Ranking took about a third of a profile that ended in mid-storm, so the draw of the worst section now ranks each address
once, and the preload uses larger batches. That gain was not measured by itself.
