# A client among slow nodes

In [the run with 30,000 nodes](../measurements/scale.md), saturated machines answered seconds late. Four of 2,696 chunks
counted a signer that ranked sixth, and the two gigabit uploads fell from 115 MiB/s to between 0 and 15.
The fixes are in 7171c83.

## The sixth signer

The record has each chunk's quotes, with the group that their signers saw, and its receipts. In all four
cases every node involved was on a machine over 90% busy.

| Chunks | Quotes | Cause |
|---|---|---|
| 3 | All from the true five; the sixth node gave none | It entered the client's group after the payment. The only path that does this is a retry, whose lookup replaced the candidates, or a timeout after quotes that omit a member. |
| 1 | Five, which all omit the true fifth node | Its neighbors no longer listed it, and within a minute it reported no positions. |

I had expected the rule "own call failed and three views omit it" to be the whole fault, since it took any
timeout for a failure. The larger hole was beside it: `set_candidates` forgot every node that the latest lookup
had passed over, and a lookup passes over a node that stalls once two voters omit it.

| Option | Verdict |
|---|---|
| Change the lookup to keep stalled nodes | Rejected. Nodes use it too, and a frozen node would stay in every result. |
| Keep such a node as an ordinary member | Rejected. A revoked node also answers and is omitted, and its receipt would count. |
| Wait for four receipts | Rejected. With a tenth of the nodes slow, 8% of the groups have two slow members, and 0.9% three. |
| **The node keeps its rank, and its votes do not count** | Chosen. It costs nothing unless the sixth node signs among the first three. |

The doubt ends with a failed dial, or after 60 s of retries, without which three frozen nodes would block a
paid chunk forever. `AStalledMemberKeepsItsRankAfterItsNeighborsEvictIt` counts the sixth node without the change.

**This does not cover the fourth case for certain.** A node that all its neighbors omit and that the client
has not cached is invisible to it. The cache also forgets a node once a lookup has passed over it, so the
doubt protects the chunks in flight and not later ones. Only fewer wrong evictions help there.

## Method

`slow-tenth` and `slow-third` give that share of the nodes a round trip of 1 to 10 s, so a dial takes 3 to
30 s, and kill nodes at the storm's rate. Two gigabit clients upload at once: a **relayed** one with the
default dial budget, and a **direct** one with 200,000 NAT entries. **All figures are simulated, each from one run
of seed 1**, with temporary timers and switches. Slowness is latency here, not a queue for a core.

## Where the time went

An upload holds at most 384 chunks, so 119 chunks a second need a mean of 3.2 s from production to the
receipts. No chunk waits for an older one: the cause is this mean. Direct client, 6,000 nodes, old code:

| Mean seconds per chunk | No slow nodes | 10% | 30% |
|---|---|---|---|
| Until paid | 1.35 | 2.61 | 9.8 |
| From then until saved | 2.12 | 1.55 | 15.4 |
| Lookups per chunk | 0.44 | 0.66 | 1.19 |
| Share of the link | 100% | 78% | 12% |

- At 10%, the limit of 128 quote rounds was full: 126 ran on average.
- A cached group needed all five quotes, so one slow member caused a lookup. Only lookups updated the rate
  of correct guesses, so successes were not counted, and the client kept falling back to a lookup per chunk.
- The coordinator was chosen by past measurements, which a client has for few of thousands of nodes. The votes
  of the same chunk, one second old, were ignored. A wrong choice cost a timeout of 6 s and a second copy.
- At 30%, the direct client's calls queued behind stalled handshakes for its 128 dial slots.
- A chunk whose group had no price waited until all 8 sampled groups had answered, slow ones included. The
  99th percentile until payment was 48 s even after the other changes.

## Uploads

Share of the link in the minute after the nodes became slow, with 3,000 nodes. Each row switches off one change.

| Slow nodes | Without | Relayed | Direct |
|---|---|---|---|
| 20% | (all changes on) | 95.7% | 98.7% |
| | a coordinator that has voted | 84.1% | 97.4% |
| | confirmation by a majority, and counting it | 85.0% | 97.5% |
| | hedged collection of votes | 91.4% | 97.9% |
| | forwarding last to members without a vote | 93.0% | 98.0% |
| | the growing limit on quote rounds | 95.7% | 98.7% |
| | all changes but the larger number of dials | 68.9% | 77.2% |
| 30% | (all changes on) | 58.1% | 68.8% |
| | ending the sample of other groups early | 54.5% | 67.2% |
| | 512 connections | | 63.8% |
| | 512 connections, 256 dial slots and the early end of the sample | 59.1% | 35.6% |
| 10%, and 200 ms more on every node's link | (all changes on) | 46.5% | 60.9% |
| | the longer target duration | 27.4% | 59.8% |

The limit on rounds gains nothing once lookups are rare. It stays for the first minutes on 20,000 nodes, when
every chunk needs one. With 6,000 nodes and 10% slow, the first five changes together raised 73.5% and 77.6% to
99.3% and 99.5%. They cut the direct client's dials per chunk from 2.18 to 1.25, and the relayed calls from 3.13
to 2.21, the cold start included.

**The window.** It shrinks whenever transfers take longer than its target, as if the link were the cause. If all
nodes are somewhat slow, it falls towards 4. It now remembers its peak rate, and allows up to 2.5 times the
target while its limit cannot carry that rate. My first version compared the peak with the last measured rate. Over
64 transfers that mistook a burst for the peak and doubled the queue of a steady link; over 256 the window had
collapsed before the measurement ended. The limit divided by the mean duration has no such lag.

**Removed:** dropping a relay whose own round trip is four times the mean (58.7% against 57.8%, at 30%). The
existing 5 s without a delivery suffice.

**What remains at 30%** is the 16% of groups with three slow members, whose majority needs a slow node. Moving
those chunks to a variant at once was not built, because each variant is a permanent entry in the account.
With 200 ms more everywhere, a chunk's round trips alone exceed 3.2 s, and only more memory would help.

## Reads

`cat` writes in order, so its rate is its read-ahead divided by the time of the slowest chunk in it. A cold
client with default options reads 4 GB from 6,000 nodes, 10% of them slow:

| Without | Seconds |
|---|---|
| (all changes on) | 57.7 |
| asking the nearest nodes so far when a lookup stalls | 88.4 |
| a read-ahead of 224 chunks instead of 128 | 80.4 |
| the shorter hedge delay whenever a quarter of the window is free | 65.8 |

The old code took 114 s, and 194 s with 30% slow, where the new one takes 108 s. Those two old runs began after
100 s of slowness, the new ones after 20 s. Two ideas were removed: more hedge slots while the window has room
(57.6 s without), and asking after every listing while a quarter is free (60.4 s, and 98 s at 30%).

## On the test bed

One run each, on one shared machine of 32 cores whose load average was mostly 50 to 100. All three passed the
checker. Neither scenario has slow nodes, so they only test for harm.

| Scenario | Commit | Share of the uplink: slowest; median |
|---|---|---|
| `withheld-quotes` | a61d1df | 95.2%; the other upload 95.9% |
| `speed-storm` | a61d1df | 70.0%; 75.8% |
| `speed-storm` with `stream = true` | 191de7b | 77.5%; 81.2% |

The last row was 83.0% and 85.4% at dc420bd, which suggested that these changes had slowed uploads. So
`speed-storm`, as committed, ran on an otherwise idle virtual machine of 32 cores, before the changes (af68efc) and
after them (7e5af0a), in this order. All six runs passed the checker, with no failed command. In each, 2 to 13
of about 4,500 cases of `P3.repair` were undecided.

| Commit | Slowest | Median | Puts over the goal's 83.9 s | Bytes sent per file byte, at most | Virtual CPUs' wait for the host, s |
|---|---|---|---|---|---|
| af68efc | 72.1% | 80.3% | 2 | 1.063 | 38 |
| 7e5af0a | 73.5% | 82.6% | 1 | 1.039 | 14 |
| af68efc | 72.3% | 81.5% | 1 | 1.044 | 52 |
| 7e5af0a | 68.4% | 80.2% | 4 | 1.048 | 632 |
| af68efc | 75.5% | 81.4% | 0 | 1.042 | 47 |
| 7e5af0a | 75.0% | 80.9% | 0 | 1.048 | 22 |

**The runs show no slowdown.** Over three runs, the median of the slowest upload went from 72.3% to 73.5%, and that
of the median upload from 81.4% to 80.9%. Both lie within the old code's range, so a change of a point or two
would not be visible. The worst run is of the new code; it coincided with contention on the host, which is a
likely but unproven cause. The two commits also differ in routing, replication and transport.

**Both commits miss the goal of 75% in two runs of three**, so load on the shared machine is not the whole
explanation. The 83.0% was a single run with `stream = true`. That variant was not repeated, so neither its fall to
77.5% nor its lead over uploads from a file is explained.

## Two checks of the source

`put` compares the source with its snapshot before it pays for the root, and again after the last chunk is
saved. Both stay: without the first, a changed source pays for a useless root, and without the second, a file
that changes during the last 384 MiB, which is minutes on a slow link, goes unreported.
