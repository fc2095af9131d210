# Filling the client's link

## Problem

The same code must fill 20 Mbit/s and 1,000 Mbit/s, over round trips of 20 to 200 ms, without being
told the rate. Too few transfers leave the link idle. Too many time out, and hold nodes' buffers.

Quotes and payments run up to 256 MiB ahead, so the only question is how many transfers run at once
and to whom. The window grows while transfers take less than a target duration and shrinks while
they take more.

## The target duration

The first target was 4 s, with steps of `target / duration − 1` from −0.5 to +3. In the simulator it
gave 91 to 95% of the link, and we expected that a deep queue would cost only latency. That was wrong:
the simulator has no congestion loss. On the test bed the lopsided steps drove the window to 60 to 90
connections, the link's 100 ms queue overflowed, and single connections made no progress until
timeouts of up to 34 s.

Test bed on one shared machine (32 cores, load average 60 to 90), 150 nodes of which 100 dialable,
MTU 16384, BBR, 700 MiB at 100 Mbit/s from a cold cache. Each line is one run.

| Version | Window | Goodput | Bytes sent |
|---|---|---|---|
| Target 4 s | not recorded | 79.6% | 1.031 |
| Target 4 s, nodes started only 20 s earlier | 55 to 92 | 70.5% | 1.051 |
| Target 2 s, logarithmic steps; coordinators judged by forwarding time alone; a new node forwards to two members first | 18 to 32 | 86.2% | 1.009 |
| The same, and an unknown coordinator counts as 1.5 times the mean | 18 to 34 | 86.0% | 1.006 |

The three changes of the third line were not measured apart. The last version reached 88% at
20 Mbit/s. The rest is mostly fixed time: 2 to 3 s before the first transfer, and 2 to 5 s after the
last one for its forwarding and the manifest's root.

A fixed target would collapse the window on a path whose round trips alone exceed it. So transfers
that ran at the lowest limit set a base duration, and the target is at least 1.5 times that. That base
must also fall. When the test machine stalled for 15 s, it rose to about 8 s, the window then grew to
180, and transfers took up to 37 s again. Letting the base expire after 3 minutes was too slow for
that; now every transfer that takes less than half the base lowers it.

## A shorter queue on fast links

At 1,000 Mbit/s, 2 s are 250 transfers, and the stragglers among them set the end of the upload. Three
simulated uploads of 30 s took 38.1, 34.6 and 33.0 s with that target, and 33.1, 33.2 and 32.9 s with
1.2 s. A fixed 1.2 s would starve a fast link with long paths, so the target is twice the lowest mean
duration seen, between 1.2 and 2 s.

## Reno

With an MTU of 1,500 and Reno, a transfer takes 1 to 9 s however few run, because loss limits each flow.
The window shrinks to 4, learns its base duration there and grows again. But every single short transfer
lowered the base, so it collapsed again. Now six short ones in a row are needed, and they reset it.

| `speed-100` on the test bed, one run each | Collapses | Put | Get |
|---|---|---|---|
| One short transfer lowers the base | 2 | 50.5% | 90.4% |
| Six in a row reset it | 1 | 56.7% | 86.8% |

The one collapse lasted a minute, and the put then held 88% of the link. It is slow to end, probably
because at a window of 5 to 10 the durations are near the target, and the base is learned only at 4. Not
built: learning it whenever the limit falls below half of what the best rate so far needs. A short stall
would then also raise the base, and the deep queue of the first section could return.

## The choice of coordinator

A client learns a node's speed by using it, but a short upload meets each node once, and on 20,000
nodes so does a long one. A third of the test bed's nodes have 5 to 20 Mbit/s, and the last chunks
waited 5 to 10 s for them. Each node now reports its recent forwarding time with its quote. A lie can
at most make it look twice as fast as the mean, until the client's own measurement replaces it.

| Test bed as above, 90 MiB, alternating | Seconds |
|---|---|
| Ignoring the report | 12.9, 18.2, 13.2, 14.4 |
| Using it | 12.2, 12.6, 11.4, 11.2 |

## What did not help

- **Starting with 12 lookups instead of 128**, so that the first ones fill the cache. Time to the
  80th chunk, alternating: 8.5, 8.4, 9.1 and 8.8 s with it; 8.7, 8.4, 10.1 and 8.5 s without. Removed.
- **Resending a slow last chunk** was not built. The new coordinator may be one that the slow one is
  already feeding, and then waits for that transfer.

## Retries go first

The window was first a plain queue. In an outage, a failed read went behind all pending ones, each
of which also had to time out, so the retry budget did not end the download within 3 minutes. Retries
now pass first attempts.
