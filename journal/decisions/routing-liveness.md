# Finding dead peers cheaply

## Problem

A table has several hundred peers, of which only the co-holders exchange heartbeats. The others must
still leave the table soon after they die, and a node that is no longer dialable must leave it
although its connections stay open. A fresh dial proves both, but costs a TLS handshake.

## Options

Simulated, 1,200 nodes of which 800 are dialable; 7.5% of those drop within 60 s; measured 120 s
later. Both rows revalidate one peer every 6 s.

| Variant | Dead table entries | Addresses on which all holders agree | Exact lookups, cold client |
|---|---|---|---|
| Heartbeats and revalidation | 9,066 | 94.5% | 99.6% |
| Heartbeats also carry recent evictions, as a hint to dial | 0 | 100% | 100% |

The hint is never evidence, so a liar gains one dial per peer in 20 s and nothing else.

With gossip, the first of a peer's hundreds of holders finds the fault for all of them, so the
revalidation cycle can be long. That mattered. The simulator charges nothing for TLS, and showed
0.02% of a core. 400 real idle nodes on a loaded machine took 0.42% each, and the profile had 38% in
OpenSSL, 26% in libc and only 10% in the program itself. Three changes together lowered the dials
from 0.81 to 0.31 a second (simulated): revalidation every 6 s instead of 2 s, comparing
neighborhoods over an open connection, and asking the far neighbor in one of five idle rounds. Never
asking it gives 0.28. The 400 real nodes then took 0.26 to 0.28% each; other modules changed between
the two runs too.

The slower cycle left dead entries for over 180 s when two thirds of the nodes died with one position
each, where gossip travels only a short distance. Each failed dial now starts three revalidations.

## What failed

- **Trusting a timeout that began during the node's own outage.** A node that was offline for 23 s
  evicted four healthy co-holders 9 s after its link was back. A dial now counts only if the node
  heard somebody just before it, or an indirect probe failed too.
- **Three extra dials for any suspect that still sends pings.** A peer that pings but never answers
  stayed for 61 s. A failed indirect probe now cancels them.
- **A fixed timeout at witnesses.** With round trips of several seconds, healthy nodes withdrew. A
  node whose own pings are slow now neither reports nor believes a dropped dial.
- **Unbounded latency samples.** A ping that was in flight when its node was suspended counted as a
  latency of 234 s (`random-faults` seed 1188) or 250 s (`random-parameters` seed 5648). That one
  sample raised all timeouts fourfold and allowed the extra dials of a delayed node, so dead peers
  were still in the table 110 s after the resume. A sample is now capped at the timeout of its ping,
  and the same runs evict them after 18 and 17 s.

## Guesses that measured as nothing

- Admitting bucket entries only after the neighbors are known: 577 admissions and 731 dials per node
  with and without it. Removed.
- Asking the far neighbor changed no group of seven in this run. It stays for the edge of the
  neighborhood, which replication relies on and the benchmark does not measure.

Keeping 32 active neighbors instead of 16, which replication needs, came with 577 admissions per
node instead of 528, and a 99th percentile of 23 s to the final state instead of 13 s. The self-check
changed between those runs too.

## Pings that span a pause

Two of 10,000 seeds (6582 and 8014 at `2ebc85a`) failed because a node fetched chunks outside its
groups just after it resumed from a pause. The first guess was its two evictions at that instant, of
which one hit a healthy peer: a watchdog that kept a check from evicting after a pause removed them,
and the seed still failed. Admission dials had been running too. Their timeouts fired at the resume, so
those neighbors counted as failed, and the view as complete without them. `Pinger` now returns `busy`
for any ping whose timeout fires 5 s late, which covers checks and admission alike. Both seeds pass.
