# The cost of a join

## Problem

30,000 nodes on 600 virtual machines means 50 processes, 33 of them dialable, on one slow core. A
user-space tunnel carries every packet, at about 150 us of that core each. 1,000 nodes on 20 such
machines, started within 400 s, still saturated them at 530 s ([scale.md](scale.md)).

## What a join consists of

Counted in the simulator with temporary counters, per dialable node, before the routing changes. 1,000
nodes started within 400 s.

| Purpose | Dials | Calls on open connections |
|---|---|---|
| Admission while syncing | 220 | 23 |
| Admission of later joiners | 230 | 0 |
| Comparison of stores with co-holders | 113 | 221 |
| Lookups and refreshes | 48 | 284 |
| Push of the activation | 0 | 242 |
| Self-check, revalidation and the ledger | 41 | 12 |
| Heartbeats until the last node was active | 1 | 601 |

I had expected most dials to be waste: repeated ones, lookups, and a record per activated position. They
were not. Of 653 dials, 473 are admissions, and a join publishes one syncing and one active record.

**The roofline.** A table admits a peer only after its owner's dial, and being neighbors is nearly
symmetric. So each join costs the network two dials per neighbor: about 2 x 500, and the bucket
entries, among 20,000 dialable nodes. Half of those entries are displaced while the network grows, but
none is known to be when it is dialled. A dial needs at least 7 packets, and on each side a key
generation, a key agreement, a signature and a verification, 2 million instructions in all.

## The changes, each by itself

| Change | Measure | Before | After |
|---|---|---|---|
| An OpenSSL library context with only the algorithms in use | instructions per handshake, both sides (callgrind) | 10.7 million | 8.8 million |
| Ed25519 by libsodium in that context | the same | 8.8 million | 6.4 million |
| Delayed acknowledgements, the request with the last flight, close by reset (not measured apart) | packets of a connection with one call, on loopback | 14.0 | 7.0 |
| Keep the admission's connection to a close neighbor | dials for comparisons, simulated | 113 | 5 |
| Heartbeats every 28 s instead of 21 | sent per idle second, simulated | 3.44 | 2.58 |
| Revalidate a table of 370 every 14 s instead of 6 | revalidations per idle second, simulated | 0.17 | 0.07 |
| Progress checks of inbound connections share a wake-up | only with the first three rows: context switches of a real join and the next 30 s | 1,620 | 1,094 |

The gains of two changes were not measured. A joiner with 580 peers and a pool of 384 connections
had to dial about 200 again to push its activation, so the pool now holds 640; the simulator has no pool
limit. It may cost up to 4.3 MiB: among 10,000 real nodes that were still settling, resident
memory was 30.5 MiB at the median and 33.9 at most, against 27 and 28 among 5,000 settled ones before.
And each dial visited every open connection, 1% of a real joining node's CPU.

Together, per node, one run each:

| | Before | Transport changed | Routing changed too |
|---|---|---|---|
| **300 nodes on the loopback of one loaded machine** | | | |
| CPU for the start and the next 30 s | 1,190 ms | 817 ms | 857 ms |
| Packets in that time | 7,307 | 5,860 | 5,733 |
| Idle: CPU per second | 3.6 ms | | 2.3 ms |
| Idle: packets; context switches per second | 14.4; 15.9 | | 8.0; 8.9 |
| **1,000 nodes on 20 machines of one core** | | | |
| Join: p50 / p99 | did not converge | 18 / 54 s | 17 / 46 s |
| Idle: share of a core, p50 / max | | 0.28 / 0.60% | 0.23 / 0.47% |
| Idle: busy share of the median machine | | 32% | 26% |

The 300 nodes start at once and all dial each other, so the routing changes have nothing to save there.
A connection in `make bench-transport`, three alternating runs, took the caller 971, 918 and 880 us
before, and 540, 605 and 696 us after.

**The goal of a third of the cost was missed**; the gain is about a half of the packets and a third of the
CPU per dial, and a fifth of the dials. In the model below, the routing changes take a core's work for
the start from 188 s to 162 s, and the dials from 653 to 529, of which 473 are the floor. The handshake's
four curve operations are now 62% of its instructions. What is left is set by the 16 positions and 32
neighbors.

## What failed, and what was left alone

- **The filtered context first failed every handshake** with "no suitable signature algorithm". libssl
  disables Ed25519 certificates unless it can fetch ECDSA, so ECDSA is listed, without a key type for it.
- **I guessed that certificate decoding was half of a handshake.** It was a fifth.
- **Heartbeats of 26 to 28 s kept the phase of the join.** The test for synchronized timers failed, with
  a peak of 3.1 times the mean. The first heartbeat after an admission or a push now draws its phase.
- **Rarer heartbeats** would need shorter confirmation timeouts within the 60 s, which overloaded nodes
  cannot afford. They are still nearly all of an idle node's calls.
- **Session resumption** saves no packet, and would replace the proof of the key. Not built.
- **A cache of verified certificates.** All of libsodium was 4% of a real joining node's CPU. Not built.
- **Activating with the inner half of a neighborhood** would delay half of the dials. Not built: the holder
  map takes its horizon from the whole neighborhood, and would claim too much.
- **Keeping every admission's connection** would fill a joiner's 512 inbound slots with those of its
  neighbors' dials, and close the ones that carry heartbeats. Not built.

## A CPU model for the simulator

Hosts can share a `Processor`. A handshake, a message and a received KiB each add their cost to its
queue, and the host runs nothing until that work is done. Hosts see the queue as it was at the start of
the 10 ms window, so a seed still gives one run on any number of threads.

The costs of 2.3 ms per handshake and 0.3 ms per message solve two equations: the dials, packets and busy
share of a real machine while joining and while idle. The 0.3 ms per KiB is an estimate. So the CPU rows
below are a fit, and only the dials and the outcome are independent. 1,000 nodes on 20 cores, started
within 400 s, with the transport's changes only:

| | Real, one run | Simulated |
|---|---|---|
| Dials per dialable node | 700 | 653 |
| Core seconds per dialable node | about 7, with process start and the platform's monitor | 5.6 |
| Idle share of the core | 23%, without the monitor | 22% |
| Idle dials per second and node | 0.44 | 0.36 |
| Outcome | all final at 440 s, no eviction in the start | all final at 410 s, no eviction |

The model reproduces the collapse, which two earlier tests with slow links could not. 99 routers start at
once on 3 cores:

| Cost of a handshake | With `DialWindow` | With a fixed window of 56 |
|---|---|---|
| 5 ms, 3 seeds | 58-59 s, 13,000 dials | 83-86 s, 20,000 dials |
| 8 ms, 3 seeds | 87-96 s, 15,000 dials | 187 to over 300 s, 0-204 evictions |
| 10 ms, 5 seeds | 115-123 s, 17,000 dials | unfinished at 300 s, 122-328 evictions |

The last row is the regression test. None of these runs with the window had an eviction, but one with 4
cores had one, so the test allows 9.

**The first model was too harsh.** It charged a handshake for a dial that had already timed out, which
the real listener now skips. One core then fell behind for good: with 500 whole nodes at 5 ms per
handshake, 11 or 12 were unfinished 600 s after the last start, with 8,400 evictions, and in the run
that I counted 93% of the evicted nodes shared one core. With the skip, both runs finished, the slowest
node in 266 and 285 s, with 403 and 757 evictions of live peers. So a saturated start ends, but not
cleanly. The table above is from the first model, and the test still passes.

## Predictions

| Simulated, 50 nodes per core | Start within | Dials per node | Busy per core | Join p50 / p99 | Evictions |
|---|---|---|---|---|---|
| 1,000 nodes | 400 s | 529 | 162 s | 7 / 18 s | 0 |
| 5,000 nodes | 400 s | 894 | 256 s | 9 / 33 s | 0 |
| 5,000, costs x 1.6, first model | 600 s | 1,313 | 685 s | 13 / 136 s; 27 unfinished | 26,009 |

30,000 nodes were not simulated with the model: 5,000 take 10 minutes on 4 threads. By the roofline they
need about 1,200 dials each, 1.34 times those of 5,000. The last row stands in for them: 1.6 is that
factor and the real machines' 20% above the model, and it overstates the idle cost. So 600 machines of
one core saturate if the start takes 600 s, and I advised 900 s, which was not simulated.

The model's join times are optimistic: the real 1,000 took 17 / 46 s. It has equal cores, where the real
ones differ twofold, and no process start, registration or pool limit.
