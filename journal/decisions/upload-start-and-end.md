# The start and the end of a gigabit upload

## Problem

`speed-1000` saved 82% of the link against a goal of 90%. The file needs 60.4 s, so all else may take
6.7 s. The client's debug log, as a table of transfers and forwards per second, showed where it went.

The test bed is the judge, but only two of six runs had the machine to themselves. Gains are therefore
simulated unless they say otherwise: 200 nodes with the test bed's links, by `ExperimentTest` of commit
`34df908` and its predecessors in the working tree.

| Test bed | Put | Machine |
|---|---|---|
| Before | 39% | stalls of up to 10 s; invalid |
| The manifest is written on payment | 74.2% | shared |
| And 384 MiB in flight, a 1.2 s queue, more hedges | 62.0% | shared; stalls |
| And hedges keep their credit for the end | stopped | load average 437 |
| The same | 87.6% | the only scenario, at real-time priority |
| And one chunk per unmeasured coordinator | 86.8% | the same |

## Memory was the limit

In the second run transfers took 0.45 s, so the link had no queue, and it carried 100 chunks a second
of 119. Quote and payment hold a chunk for 0.7 to 1.4 s, the transfer for 0.5 s and forwarding for
about 1 s: more than 256 MiB at this rate. The simulator had hidden it, because its quotes take 0.2 s.
There 384 MiB gains 0.9 s on one seed and nothing on another. On the test bed the link has been full
from the 11th second since. The price is a peak of 425 MiB instead of 309, and up to 384 chunks prepaid.
A chunk under a variant key was held twice, which would now pass 512 MiB; it is held once.

Not built: dropping a chunk while it is quoted or forwarded and reading it again. Standard input
cannot, and a card would be read out of order.

## The hedges were spent before the end

The last forwards took up to 6 s although the client hedges them. I first blamed the choice of
receivers. The log showed no hedge at all in the last seconds: whenever memory or a stall idled the
link, it looked like the end, and the 3% of credit went there. The chunks that await their payment now
count as load on the link.

Two more changes, each alone, in seconds for a 30 s upload on five seeds:

| | Seeds 1 to 5 | Mean |
|---|---|---|
| One round of copies, for slow forwarding only | 35.1, 35.4, 33.4, 35.6, 37.3 | 35.4 |
| The remaining members get copies 0.8 s later | 35.0, 33.8, 33.2, 35.4, 36.9 | 34.9 |
| The same on a later commit | 34.0, 33.9, 37.9, 34.3, 36.1 | 35.2 |
| **And a chunk that no coordinator has admitted is hedged too** | 33.2, 33.2, 33.8, 34.1, 33.9 | 33.6 |

The last took three attempts. Hedging a transfer 0.8 s after its typical duration sent 607 chunks for
600 on a healthy network: the last ones were only queued on the client's own link. Keeping the earlier
of the transfer's and the forwarding's deadlines hedged nearly everything (35.2 to 38.8 s). Now the link
must have been idle for 0.8 s, and forwarding restarts the timer. If hedges alone save a chunk, no node
is forwarding it, so the client asks a holder to.

## The manifest

The root waited until the slowest data chunk was saved, and then took its own lookup, quote, payment
and transfer. But only an unpaid chunk can move to a variant, so the manifest needs only the payments,
which run seconds ahead. The root may now be saved before some data. That breaks no promise, because the
link is revealed, and enters the catalog, only after every chunk is saved. The source is checked twice:
before the root is paid, and at the end.

In one run with 16 puts of 32 MiB, half of each kind, the median was 14.3 s before and 9.6 s after. I
do not trust that gain: the root itself takes about 1 s, and a later run with only the new client had a
median of 12.8 s. Slow coordinators decide these uploads.

Dialling a bootstrap node while the ledger is asked for the account moved the first transfer from 1.00
to 0.86 s (test bed, one run each).

## The blind start

In a new network no node has a forwarding time to report, and a third of the first chunks go to uplinks
of 5 to 20 Mbit/s, which then need up to 10 s for each. That costs 2 s. For a 15 s upload on five seeds:

| | Seconds | Mean |
|---|---|---|
| Before | 18.6 to 19.0 | 18.8 |
| **An unmeasured node's second chunk costs four times as much** | 18.1 to 19.0 | 18.5 |
| A full coordinator answers `busy` after 0.2 s, not 2 | 21.0 to 30.2 | 23.8 |
| The second line, and after 4 s | 18.3 to 21.2 | 19.0 |
| The second line, and a dial counts nothing | 18.0 to 20.8 | 18.8 |

I was sure that the 2 s before a refusal were waste. They are not: the next choice is a slower node.
Counting an unmeasured node as 4 times the mean instead of 1.5 did not help either. The test bed's two
quiet runs do not show the gain of the second line.

Not built: nodes that measure their uplink with padding when they join. It would remove the blind start
and most of the time of short uploads on a new network, but a network in use has the reports already.
