# Deadlines for reads

## Problem

Among 1,000 nodes at 1 Gbit/s, `get` reached 73% of its link and `cat` 41%, and forty viewers of one clip stalled for a median of 25 s. The middle of a `get` already filled the link, so its loss was the start and the tail.
`cat` doubled its read-ahead from one chunk, stopped at 224, and then waited for the slowest of them. A chunk was split among holders only while few chunks were pending in all, whoever needed it.

## What was not built

The plan was to assign a window of chunks to few fast holders, on kept connections. Two figures spoke against it.

- At 30,000 nodes, a window of 700 chunks has 4,900 copies, so a holder of one chunk has another in the window with a probability of 15%. A plan saves many dials only over tens of gigabytes, which `get` would then write in random order.
- Plain Reno sockets at 80 ms and 0.3% loss took 2.6 s per MiB on a kept connection, and 1.4 s on a new one with its dial. A new connection moves half of a chunk in slow start.

So a chunk still takes its cheapest holder, and a connected one is cheaper. A plan over the whole file would help behind a small NAT table, and remains untried.

## Steps

These figures are simulated with Reno, one run each, by `larkspur-sim run read-fast`, `read-slow` and `read-hot-file`. They leave out the manifest. Each row includes those above it, and rates are percentages of the link.
The first two rows had 450 nodes and 512 connections, and the others 300 nodes and 4,096.

| Step | `get` at 1 Gbit/s | `cat` | `cat` at 20 Mbit/s | 40 viewers: median start; stall |
|---|---|---|---|---|
| Before, but with the full read-ahead from the start | 81.1 | 50.1 | 92.3 | 31; 15 s |
| Slack, further holders for late chunks, a read-ahead of 5 s, and shared reads at the node | 81.1 | 76.0 | 83.5 | 27; 23 s |
| More connections and dials; reserve flows, all at once | 86.1 | 83.4 | 68.8 | 11; 4.3 s |
| Reserve flows are paced, and wait for a link without a queue | | | 76.7 | 9.2; 5.7 s |
| No duplicate blocks on a full link | | | 93.0 | 9.0; 6.8 s |
| Relayed holders count as further holders | | | | 8.7; 3.4 s |
| A chunk that is far behind adds flows at once, and a reader is taken to need 20 Mbit/s instead of 12 | 83.1 | 85.2 | 88.7 | 8.5; 2.7 s |
| Blocks race a late request for a whole chunk | 87.5 | 85.3 | | |
| As landed, with the new controller | 86.6 | 86.4 | 88.0 | 8.0; 3.4 s |
| That without shared reads at the node | | | | 11; 23 s |

- **Deadlines alone made the hot clip worse.** The controller allowed four flows, because the rate was low, and the rate was low because each flow had a fortieth of a node's uplink. Hence the reserve flows.
  Granted all at once, they delayed a lone viewer's start from 4 to 11 s, since its read-ahead then shared a full link with its first chunks.
- **Duplicates were the cost on slow links**, and not the further flows: `cat` received up to 1.4 times the bytes, and 1.065 at most in that run without them.
- **The tail of `get` was whole chunks** that had started at a slow holder while the end was far. Such a request shows no progress, and its hedge was another whole request. Using blocks for every chunk gained as much (87.2), but costs 16 calls a chunk.
- Estimating a chunk's time from its missing first block suits a player, but on a full link it made `get` add flows at the start and receive 14% too much. It now applies only to ranked chunks.
- A stream of the mount passed the start of a parallel stream if that piece was still cached, and then fetched the other range again. The earlier growth of the window had hidden that from its test.
- At 300 Mbit/s and a round trip of about 250 ms, 1 GB reached 71% with `get` and 69% with `cat`, against 59 and 46%. The ramp from eight flows takes 6 s there. A read could start with 32 if it announced its size before its manifest arrived.
- The simulated viewers probe the link's queue through the holders of the first chunk, whose own uplinks are full. They therefore see a queue that their link lacks, which withholds reserve flows. Real viewers start at the holders of the manifest.

In `link-reno`, the downloads of 86 s changed by -0.2 to +2.3 points. The download of 2.7 s fell from 64.2 to 61.6%. The controller changed between those runs too.

## Real processes

One machine, Reno, an MTU of 1,500 and a third of the nodes undialable; one run each, with the bytes compared.

| Case | Before | After | Code and conditions |
|---|---|---|---|
| 3 GB at 1 Gbit/s among 300 nodes: `get`; `cat` | 69% for `get` | 80.6; 79.0% | the seventh row's settings but for adding flows at once, the earlier controller, and 32,768 NAT entries. They took 507 and 646 MiB |
| The same among 1,000 nodes | 73; 41% | 79.4; 57.1% | as landed. **Invalid**: 2.75% of the packets were late, beside two other runs on a busy host. `cat` slowed for several seconds twice, which was not traced |
| `hot-file-40` through `cat`: median and longest stall; median and latest first byte | 25 s for the median stall | 0 and 10.2 s; 6.3 and 7.8 s | the code of the first row |
| `slow-holders` without fixed positions, with all nodes dialable, of 63 Mbit/s | 3%, in another set-up | 38%, and 47% in the middle | as landed |
| The same with a third of them undialable | | unfinished after 155 s, at 9% | as landed. The restart reduced each node to one position, so repair filled the uplinks; see [the review](../measurements/review-reads.md), which also has the corrected scenario's figures |
| Peak memory of `get` on loopback, two reads of 3 GiB | up to 1,351 MiB | 158 and 160 MiB | as landed |
| A scan of four clips' headers through the mount | most of 192 MiB | 62 MiB | as landed |

## What stands in the way

- **`get` at 1 Gbit/s** fills the link after about 3 s, and 84% allows 3.6 s for the start and the tail together. The manifest's chunks come in turn, and the flows then grow from eight.
- **The gateway and the mount** keep their total window of 224 MiB. With a window that followed the link's rate, four paused ZIP downloads on loopback fetched 621 MiB. A larger window must follow what each stream consumes.
- **Slow holders.** The simulator reaches 57% of all uplinks, which is 85% of the dialable ones. A relayed copy costs a dialable uplink as much as a direct one, and the reader rarely uses a relayed holder twice, which a hole punch needs.
  Real nodes with an `upload_limit` and fixed positions fill the dialable uplinks too, so the rest of the goal needs hole punches.
- **Waste on slow links.** Two of the twelve reads of `read-slow` still receive 14 to 15% too much, and reach 79 to 81%. The other ten reach 88 to 94%.
- **Not measured:** 10 Gbit/s, the rates of the gateway, the mount and S3, the hot clip through the gateway, and a cold range at full size. Among 300 simulated nodes, a cold read of two chunks without a manifest has a p99 of 1.6 s, against 1.2 s before, and 1.7 s if a tenth of the nodes are silent, against 1.6 s. Each is nearly the maximum of 100 reads.
