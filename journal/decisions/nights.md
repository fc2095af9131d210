# The order of repair when nodes are off at night

## The problem

With 30% of the nodes absent, 35% of the chunks have lost three or more of their seven holders, so a remaining node must fetch
10% of its store as a member, and 43% to refill the standbys too. At year one and 30 Mbit/s that is 5 and 23 hours.
The first runs, on 48 dialable nodes, took 230, 120, 40, 30 and 10 minutes to complete the groups on days 1 to 5, and a
returning node took 215, 147, 14, 17 and 6 minutes to activate. They had no bound and no goodput, and 128 nodes took too long.

## The model hid the order

A simulated chunk stands for 1,000. The first link model refused all fetches until one was due, and then passed whichever came next.
With a dozen concurrent fetches that was a random one, so the queue's order had little effect. It also let fetches through relays pass
unscaled. The link now serves the request with the best `repair_rank`, in slices of 30 s, and keeps each chunk's progress.
It does not model the sources' uplinks, except that no node receives more than the mean uplink.

The old figure also mixed two things. After a **departure**, a group lacks a copy. After a **return**, the node displaces a member
that still has the chunk, so five copies stay reachable. They are now reported apart, each with the time that the busiest downlink needs for what is missing.

## What each change gains

48 nodes, a third of them relayed. Minutes, at most, for seeds 1 / 2; the first row ran only with seed 1, for two days.
A time ends at the next departure or return, which starts a new one.

| Each row adds | Activation, day 1; 2 | After a departure, day 1; 2 | After a return, day 3; 4 | Copies, day 5 |
|---|---|---|---|---|
| Members before standbys, as before | 32; 43 | 130; 6 | | |
| A returning node's catch-up first | 4 / 5; 9 / 5 | 132 / 112; 7 / 18 | 28 / 16; 30 / 15 | 9.35 / 9.65 |
| The next member before the last standby | the same | 97 / 78; 5 / 8 | 30 / 16; 30 / 17 | 9.35 / 9.64 |
| **The next member ignores surplus copies** | 4 / 5; 10 / 5 | 97 / 78; 4 / 7 | 15 / 8; 15 / 7 | 9.43 / 9.74 |
| So does the last standby (rejected) | 4 / 5; 9 / 5 | 97 / 78; 2 / 7 | 7 / 4; 15 / 3 | 9.59 / 9.92 |

A band was documented to wait only for its share. But its share stood in one queue behind the chunks that the node inherits as a
member, and with real stores its lists would not even have been read while 4,096 of those waited. A joiner's catch-up
still comes after repair, because it takes days.

The last row gives up Carbonite's rule altogether. It moved half as much again on day 3, for a gain only after returns.

## What remains

On the first evening no node has surplus copies, and nothing says which nodes will leave. Repair then takes as long as the slowest
downlink needs. Two ways to act earlier were rejected by reasoning. Refilling without the hour's delay would give that link one more of
seven hours, but would copy after every reboot. Ranking without the nodes that were absent last night does nothing for the
first night, and after a single outage would copy a tenth of every store in vain.

A returning node inherits hours of chunks on its first mornings. Keeping it out of its groups until it has them would meet the
letter of the repair promise, but add no copy, and a syncing node enlarges the others' share.

On day 10 of `nights-long --nodes 48`, groups were incomplete for hours. A replay showed that a joiner had activated all its bands through
the catch-up's timeout of 5 minutes without progress, its only use until then. In the model one chunk can take 280 s and be preempted;
a real node would finish several a second. The model still has that flaw, and so overstates the delay after a replacement.

## The simulator's speed

Five days of 129 nodes are 56 million node-seconds. One run each, on a loaded machine:

| Cause | Share of the profile | Remedy |
|---|---|---|
| The fetcher polled four times a second although all its needs were running, and walked them each time | about 15% in an evening | it waits for a change |
| Anti-entropy looked up each peer in three maps every 10 s | 13% when idle | one comparison of two arrays |
| The census searched all nodes for the removed chunks of the hourly upload | about 30% | their payments are removed too |

With huge pages too, the first evening went from 55 to 180 simulated seconds per second. The rest is flat: no function but `malloc` passes 4%
when idle. Threads cannot help, because a window of 10 ms holds 40 µs of work.
