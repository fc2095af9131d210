# Uploads during a mass join

## Problem

A `churn-storm` run at commit `1013604` started on a machine with a load average of 800. At 49 s, when
the uploads began, 15 of its 400 dialable nodes were active. The stores ended at 53 GiB for 2 GiB of
uploads, about 25 copies in place of 7, and one node took four minutes to activate its positions.

A syncing node must hold what it would hold if it became active now, so it ranks itself against the
active nodes alone. With 15 active nodes that is almost half of all data, for each of 385 joiners.
The simulator's `growth` scenario reproduces this with 67 to 85 copies.

## Options

| Option | Result |
|---|---|
| Rank against syncing nodes too | Not built. Seven early joiners that expect nearer ones would become the active group without the chunk, and both readers and the final holders ask that group. |
| Let joiners activate one after another | Not built. The k-th node holds 7/k of the data, so growth from 15 to 400 nodes still makes 7 + 7 ln(400/15) = 30 copies. |
| Joiners announce that they are ready, and activate together | Not built. It needs a third record per join, the slowest or a dishonest joiner decides the time, and a table cannot tell whether the final holders of a far address are ready. |
| Skip a chunk for which 7 active or syncing nodes are nearer, unless the node is among the *r* nearest active ones | Built as `JoinDeferral`. It is a filter on fetches and offers, with no change to the map or the protocol. |

The last one is safe because the nearest active node never skips: of any joiners that activate at the
same time, the nearest saw itself as the nearest, and fetched the chunk first.

Simulated; copies per chunk, and the time until all joiners are active. Their starts take 20 s.

| | `growth`, seeds 1, 2, 3 | `growth-loaded`, seed 1 |
|---|---|---|
| No deferral | 68, 85, 67; 57, 95, 57 s | 91; 636 s |
| *r* = 1 | 14, 15, 14; 32, 38, 31 s | 27; 133 s |
| *r* = 2 | 18, 28, 18; 32, 43, 32 s | 43; 257 s |
| *r* = 2, with the change of the next section (chosen) | 18, 28, 18; 32, 40, 32 s | 42; 248 s |

*r* = 1 is cheaper, but then one failure can leave the active group without the chunk until its old
holders have handed it off again. No read failed in any of these runs.

In `growth-loaded` all joiners finish within 7 s of each other, presumably because sources serve the longest
backlog first. So none profits from another's activation, and each fetches up to *r*/16 of the data.
Letting them fetch those copies in waves would approach 14 + *r* ln(400/15). Not tried: it needs a
timeout for a wave that stalls, and matters only when a loaded network multiplies within minutes.

## A first version that delayed repair

At first every node deferred for 60 s after any change of its groups. A test with 36 very slow joiners
and 4 failures among 12 active nodes then missed its 150 s: joiners that activate a position now and
then can renew the deferral without end, while the survivors skip chunks that have really lost copies.
Now only a node's own activation starts the 60 s.

## Why `churn-storm` takes a minute to become active

Its 600 nodes start within 20 s, but most become active only after 45 to 60 s, with or without data.
They lack CPU. Without clients, at a load average of about 100, the nodes used 654 CPU-seconds until
the last was active at 58 s, at a steady 10 to 15 cores; each dialable one had made about 390 dials.
In a second run, with cheaper handshakes but a busier machine, they got about 8 cores, and 11 were
still syncing at 70 s. In the simulator, where computation is free, 385 joiners are active 12 to 20 s
after the last start.

That second run had uploads from 50 s, when 209 of 400 nodes were active, and ended with 7.0 copies
per chunk. Repair sent 967 MiB for 901 MiB of new replicas, and 699 forwards had failed, so most of it
completed uploads. Of 195 MiB of duplicates, at most 8 came by repair. It failed `liveness.dead_peers`,
as the loaded run below did.

## The other test bed runs at that commit

The scenarios were unchanged, and builds and tests ran on the same machine.

| Scenario | Result |
|---|---|
| `disk-faults`, `partitions`, `refused-quotes` | passed |
| `heavy-churn`, `dishonest-nodes`, `mass-failure` | only `P5.silence` failed: gaps of 12 to 15 s, in all three between 208 and 257 s, when the machine had no free memory |
| `heavy-churn`, repeated with free memory | passed |
| `churn-storm`, repeated at a load average of 150 to 400 | activation took 175 s, and `liveness.active`, `liveness.dead_peers` and `P1.group` failed. The three `P1.group` cases that were read have only two signers whose ids the test bed had sampled |
| `overload` | one healthy peer was evicted |

At `e7c34e0`, with a load average of about 65, `churn-storm` and `overload` passed. Even then most nodes
of `churn-storm` became active only between 50 and 59 s, as its first uploads begin.
