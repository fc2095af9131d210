# Speed on real links

Unless a section says otherwise, figures are simulated, one run each, from a cold peer cache. Nodes
have uplinks of 5-20, 20-50 and 100-500 Mbit/s in equal parts; round trips are 30 to 120 ms.

## The NAT table, not the link

A home router holds about 4,000 entries for 120 s each, so a client may dial 25 times a second. On
20,000 nodes a chunk's group almost never includes one of the client's 256 connections. At one or two
dials per chunk that is 100 to 200 Mbit/s, whatever the link. Networks of a few hundred nodes hide it,
because the client is soon connected to all of them.

### File order or key-space order

The commit "Try key-space order, other coordinators and other hedging delays" (`34df908`; the next one
removes it) sorts each batch of chunks by address, so that neighbors share groups and connections. It
does so in the simulator's file driver, where the second read that a real client would need is free.
7,152 chunks at 1,000 Mbit/s, share of the link:

| Network | Order | Put | Get | Dials per chunk, put / get |
|---|---|---|---|---|
| 2,000 nodes, 2 positions, 2,000 NAT entries | file | 9.7% | 25.2% | 1.15 / 0.48 |
| | batches of 256 | 8.7% | 22.0% | 1.27 / 0.54 |
| | batches of 2,048 | 10.1% | 17.8% | 1.11 / 0.66 |
| | the whole file sorted | 24.4% | 28.1% | 0.49 / 0.44 |
| | the whole file sorted, with relays | 81.5% | 68.9% | 0.18 / 0.20 |
| | **file, with relays** | **93.2%** | **94.2%** | 0.17 / 0.16 |
| 1,000 nodes, 16 positions, 1,000 NAT entries | file | 16.7% | 35.7% | 0.35 / 0.18 |
| | the whole file sorted | 14.3% | 23.8% | 0.40 / 0.25 |
| | **file, with relays** | **94.2%** | **96.1%** | 0.09 / 0.08 |

Sorting helps only once a batch has more chunks than the network has positions, which at 20,000 nodes
of 16 is 320 GB. I expected it to be harmless below that. It is worse than file order, presumably
because the transfers of one moment then compete for the uplinks of one region's few nodes. The sorted
put with relays sent 1.12 times the bytes.

### Batching by node (computed, not built)

With the addresses of many chunks known, one connection can carry all chunks of one node. A greedy
cover of random groups on 20,000 nodes gives the best case, with lookups free:

| Chunks known ahead | Dials per chunk, put / get | Rate at 25 dials a second, Mbit/s |
|---|---|---|
| 256 (what fits in memory) | 0.89 / 0.79 | 235 / 267 |
| 2,048 | 0.58 / 0.48 | 364 / 438 |
| 16,384 | 0.24 / 0.19 | 865 / 1,095 |
| 76,000 (an 80 GB file) | 0.09 / 0.07 | 2,230 / 2,836 |

A gigabit link needs a window of over 16 GiB. So `put` would read and encrypt everything twice, the
second time in random order, which is slow on a card; a 2 GB clip would gain little; and standard
input, `cat` and the gateway nothing. The cover also dictates the coordinator, and a dictated
coordinator costs three quarters of the rate (see below).

### Relays (chosen)

Connected nodes carry the calls that the client cannot dial. The first idea was a new request, "save
this chunk for me", with the relay looking up the group. But a relay that names the group can name
five colluders at a plausible distance, and one that reports `not_found` cannot be checked. So the
relay carries single calls, and the target signs its answer. That makes relaying a transport, below
all the client's logic, and lookups, `verify` and reads get it without a change.

2,000 nodes with 2 positions each, 30 s of a 1,000 Mbit/s link:

| | Put, Mbit/s | Get, Mbit/s | Dials per chunk, put / get |
|---|---|---|---|
| 2,000 NAT entries, direct | 97 | 206 | 1.21 / 0.65 |
| **2,000 NAT entries, relays** | **822** | **838** | 0.22 / 0.22 |
| The same with 400 MiB in flight instead of 256 (this affects only put) | 730 | 894 | 0.21 / 0.22 |
| No limit on dials, direct | 788 | 945 | 1.11 / 0.68 |

I expected the extra hop to make the 256 MiB in flight the next limit. It does not: both windows reach
119 chunks a second, the link's rate, and the differences between these short runs are their tails.

On 8,000 nodes with one position each and 4,000 entries, 90 s of the same link gave 851 Mbit/s for put
and 908 for get. Put starts at 80% of the link and reaches 97% after a minute, when the peer cache
makes most lookups unnecessary; 2.5 calls per chunk were relayed. At 100 Mbit/s put relayed 1.3 calls
per chunk and reached 93%, and get needed no relay. 20,000 nodes were not simulated.

The cost: above about 200 Mbit/s most chunks cross one more volunteer's link, a seventh node upload
for a put and a second for a get. A relay also takes a chunk before it knows whether the target is busy.

## Forwarding and the coordinator

200 nodes, one minute of each link, share of the link that was saved:

| | 20 Mbit/s | 100 Mbit/s | 1,000 Mbit/s |
|---|---|---|---|
| Star; coordinator by measured and claimed forwarding time | 96.9% | 96.2% | 87.4% |
| The same without the nodes' claims | 96.9% | 96.4% | 91.2% |
| Star; the nearest member coordinates | 96.7% | 84.4% | 21.3% |
| Chain: each holder sends one copy to the next | 94.9% | 93.8% | 34.6% |
| **First line, and the client hedges slow forwarding** | 96.7% | 96.6% | **95.1%** |

The chain is the commit "Try forwarding along a chain"; the next one removes it. It asks the same
upload of every node, so the slow third limits the network. The star lets the client move that work to
the fastest of five. Claims make no difference that one run shows here, where the client soon has its
own measurement of every node; they matter for short uploads ([transfer-window.md](../decisions/transfer-window.md)).

The first and third lines were measured again on `762c5f4`, with the test bed's links and the client's
hedges on both sides. The losing sides are in `34df908`.

| | 20 Mbit/s | 100 Mbit/s | 1,000 Mbit/s |
|---|---|---|---|
| **The member that is expected to be fastest coordinates** | 96.0% | 95.5% | **93.7%** |
| The nearest member coordinates | 90.1% | 95.1% | 39.4% |
| The first line without hedges | 96.0% | 95.7% | 85.2% |

### The tail

This is the first version of the hedge; [upload-start-and-end.md](../decisions/upload-start-and-end.md) continues.

At 1,000 Mbit/s the link was full throughout, and the whole loss was 6 s at the end: among the last
few hundred chunks, some group has only slow members. The client's link is idle then, so it now sends
the two missing copies itself, to the members that a slow coordinator serves last. The extra copies
are limited to 3% of the chunks. Bytes sent rose from 1.007, 1.003 and 1.003 times the file to 1.024,
1.009 and 1.010. At 20 Mbit/s that buys nothing in the simulator, and on the campaign's network the
figure fell from 95.7% to 92.7% over this and other changes.

With relays the first version gained nothing: one minute of 300 Mbit/s on 2,000 nodes stayed at 88.9%.
Sending the copies directly instead of through a relay gave 89.2%. Letting them pass a running transfer
of the same chunk, for which a receiver otherwise waits 3 s, gave 89.8%. That still misses 90%, with a
full link between 2.7 s of start-up and the tail. The campaign's test runs for two minutes (96.3%).

## The hedging delay of reads

The same network, no failures. Share of the link, and bytes received per file byte:

| Delay, in typical transfers | 20 Mbit/s | 100 Mbit/s | 1,000 Mbit/s |
|---|---|---|---|
| 1.5 | 97.8%, 1.016 | 98.2%, 1.011 | 97.5%, 1.010 |
| **3** | 98.4%, 1.009 | 99.1%, 1.001 | 97.9%, 1.002 |
| 1,000 (none after the first chunk) | 98.4%, 1.009 | 99.1%, 1.001 | 97.0%, 1.000 |

Three stays. A shorter delay only adds bytes, and without hedges a dead holder costs a 10 s timeout.

Without failures that table cannot show what hedges gain. Measured again with `34df908`, on the test
bed's links; 15 of the 200 nodes go silent just before the get. An idle link halves the delay.

| Delay | 100 Mbit/s | with failures | 1,000 Mbit/s | with failures |
|---|---|---|---|---|
| 1 | 80.3%, 1.240 | 80.2%, 1.243 | 84.3%, 1.171 | 84.1%, 1.170 |
| **3** | 99.0%, 1.001 | 99.0%, 1.001 | 97.7%, 1.001 | 97.1%, 1.001 |
| 1,000 | 99.0%, 1.001 | 94.8%, 1.001 | 97.6%, 1.000 | 71.5%, 1.000 |

## The first byte

A cold read was five steps in series: the bootstrap node, two nodes that confirm the root's group, the
root, two nodes that confirm the chunk's group, and the chunk. The hash decides whether bytes are right,
so the client now asks one of the four nearest nodes of any listing at once. Only `not_found` needs the
confirmed group. It does so only while few transfers run, since a wrong guess costs a dial.

On the test bed, one run of `speed-reads` in which each cold read drew one of four clients; 138 to 181
reads each:

| | Root at, p50 | Chunk at, p50 / p90 / p99 | Requests for the chunk |
|---|---|---|---|
| Before | 0.71 s | 1.76 / 2.38 / 2.90 s | 2.4 |
| Fetching during the lookup | 0.57 s | 1.47 / 2.02 / 2.50 s | 1.5 |
| **The same, hedging after 1.5 typical transfers on an idle link, not 3** | 0.56 s | 1.42 / 1.94 / 2.51 s | 2.1 |
| The same after 0.7 | 0.55 s | 1.33 / 1.69 / 2.19 s | 3.5 |

The last line would triple what volunteers send for a seek. Of the chosen line, 0.3 s is the process
and the bootstrap node, 0.26 s the root with its dial, and 0.77 s the chunk: a dial, TCP's slow start
and a whole MiB from one home uplink. Only verifying parts of a chunk would shorten that much.

## A member that never votes

With uneven prices, four quotes often give no price, and the chunk moves to another group. Each such
chunk waited about 7 s for the missing member, again for each variant whose group had it too. The 3 s
that a member gets now count across chunks. 1,000 chunks on ten nodes (`dishonest_test`), 10.5 s
without a fault; 317 chunks used a variant before and after:

| The tenth node | Before | After |
|---|---|---|
| is silent | 104.2 s | 13.3 s |
| withholds its quotes | 90.8 s | 12.0 s |
| is always busy | 32.1 s | 13.9 s |
| refuses to quote | 28.4 s | 10.5 s |

On thousands of nodes a client rarely meets a node twice in 30 s, so there each affected chunk still
waits, while the others fill the link.

## On the test bed

[results-0.1.0.md](results-0.1.0.md#on-shaped-links) has the figures. What they do not show:

- The first run of `speed-100`, at a load average of 105 to 190, gave 64% for put and 86% for get. The
  link was full between stalls of the whole process. The shaper was not saturated, so the run counted
  as valid: validity does not cover starved nodes.
- The gain of each change was measured only in the simulator. The earlier 86 to 88% on the test bed
  came from shorter uploads on a busier machine, so the rise to 92 to 93% is not all due to the hedge.
- About a third of the packets that the client offers overflow its link's queue of 100 ms. The link
  stays full, but other traffic in the same home would suffer.
- A range of 1 MiB takes 1.2 s from its first byte to its last, because read-ahead starts at one chunk
  and the range spans two. Starting with two would delay the first byte on a slow link; not measured.
- Two runs of `speed-100` with an MTU of 1,500 were invalid: the load average passed 500 in their third
  minute and the shaper saturated. Before that, put with BBR had finished at 89.3%. With Reno it filled
  the link for 20 s and then fell to a quarter of it, waiting for receipts. That put, and the get with
  BBR, were 85% done when their time ran out. [transfer-window.md](../decisions/transfer-window.md) has
  the repetition.
- A get at 1,000 Mbit/s once reached only 73%. That was most likely the machine: the same client later held
  118 MiB/s. The stalls had two causes. The first write to a page of this virtual machine ran at
  246 MiB/s against 900, and a run fills 60 GB. And low-priority compilers held 15 cores while runnable
  nodes queued, up to 13 on one core. Gets of later versions reached 92.0%, 90.3%, 91.1% and 94.3%. All
  prefetch the next index block, whose fetch otherwise queues behind a full window; that gain was not
  measured apart.
