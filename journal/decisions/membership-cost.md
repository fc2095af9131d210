# Cheaper joins and idle nodes

## Problem

With [kept connections](kept-connections.md), `fast-start` still took 384 s against 300, and the CPU goals were unmeasured. Profiles of 460 real nodes were flat:
no function had over 4%, and a handshake's were a fifth of a join. A process that wakes finds its caches cold, so the cost follows the number of wake-ups and requests.

A temporary counter by method gave the work of `fast-start`, in seconds of the model's costs: admissions and probes 850, dial-backs 400, gossip 350, relayed calls 290,
comparisons of stores 130, self-checks 125.

## A node announces its positions itself

Gossip on two rings delivers an activation twice to each sibling, and on four under overload. The joiner has a connection to each, so it now pings them.
It uses gossip if an eighth would need a dial, or if its table lacks a sibling without overload.

| `fast-start`, seed 1; each row adds to the last | Last join, s | Mean core, s | Gossip requests | Evictions |
|---|---|---|---|---|
| Before | 384 | 377 | 248,000 | 0 |
| All pings at once | 332 | 358 | 86,000 | 1,033 |
| 16 at a time under overload; fewer requests to a reported node | 369 | 375 | 166,000 | 7 |
| New positions are passed on only if they came by gossip | 276 | 316 | under 300 | 0 |
| Pings to pending siblings too, and other small changes | 293 | 326 | | 84 |
| Without the two rejected changes below; five versions with unrelated fixes, of which the last has 281 | 281 to 299 | 324 to 326 | | 0 |

- The burst of 470 answers silenced a starved node for 20 s. It was reported, and each sibling then sent it a dial, a ping and the reports. Now about 16 send the last two.
- A slow announcement made tables differ, and whoever learned of it by a comparison started a flood after all.
- `SignerTest` found two wrong attestations when a joiner announced only to its incomplete table.
- **The margin is thin, and the evictions are chaotic.** The 84 were of a starved relay that was silent for 2 minutes. The second row had 1,308 with the announcements switched off.

## Idle nodes

| Change | Outcome |
|---|---|
| Nine housekeeping timers and the idle checks of connections wake the process together | kept. Nodes on one host share its clock, so they also wake together, which flatters a test bed |
| No scan of the siblings for each kept connection (2.6% of an idle node) | kept |
| No visit to bootstrap nodes that are all siblings; it caused a third of a small network's handshakes | kept. Its lookup had hidden a bug: a joiner with a new address stayed out of most tables, because any equal digest postponed the comparison with all subjects (`interrupted-join`: 3 of 30 seeds, now 0 of 60) |
| The port mapper polls every 10 s, not every second, after 2 minutes | kept; the test bed has it off |
| A node's four probes start together | rejected: the peak of requests exceeded three times the mean |
| A relayed node calls itself at only every second or third renewal | rejected: it noticed the loss of all relays too late in 3 of 12 seeds |

These were not timed one by one. Not built: a cache of certificates (2.7% of a join).

## Real processes

`section-cost`, one run each on a machine that compilers shared. Only the last two rows, which ran at the same time, are comparable.

| Programs | Nodes | Idle, ms/s | Join, s | Join, MB |
|---|---|---|---|---|
| 0.3.0 | 480 | 1.40 | 6.90 | 4.2 |
| Before these changes, under `perf` | 480 | 1.23 | 2.77 | 2.0 |
| 0.3.0 | 160 | 1.63 | 1.98 | 1.2 |
| After them | 160 | 0.79 | 1.39 | 0.7 |

**Both goals are missed there:** 0.48 against 0.4, and 0.71 against a third. Three runs of 480 nodes with these changes were unusable: at load averages of 100 to 800,
50 or more nodes joined late, and some were still joining in the idle minute. The two earlier runs had 1 and 9 late nodes at about 100, so a regression is not ruled out.
One traced joiner made only 2 dials a second for 100 s, probably by its own pacing.

## Timers

Of 43 named durations, 27 remain. Thirteen now share a constant with a similar meaning and an equal or near value, and three are written as sums of others.
 Giving a slow relay the 3 minutes of a slow peer failed its test. Reaching 21 would mean merging the six back-offs, which was not tried.

## Joins over long paths

In `slow-nodes-fail`, a relayed node with round trips of 1.5 s took 119 to 126 s. A dial is three round trips, so each sequential one counts. In the simulated `distant-start`, lookups took more than the admissions:

- While many nodes join, two responders nearly always differ, and each dispute cost another dial. A joiner needs only responders, so it now disputes only a node that neither lists, which may belong to another part of the network.
- Only pings counted as contacts. After a self-check of over 30 s, the first ping looked like the end of an outage, and the joiner listed its section again.

| Slowest join, s, by seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 91 | 86 | 90 | 108 | 112 | 92 |
| Both changes, not timed apart | 83 | 79 | 86 | 100 | 95 | 78 |
| With the later fixes of the self-check | 84 | 86 | 85 | 96 | 100 | 87 |

On shared cores, the slowest real joins then took 122 and 102 s. The second spent 28 s on two rounds that show a NAT, 19 s on relays, 10 s on the listing, 27 s on admissions and 18 s on its catch-up, during uploads.
Not tried: searching for relays during the second round, which would contact its witnesses.

A profile of the simulated `fast-restart`, which has a section of 470 but no TLS or kernel, was flat too: `malloc` had 8%, and no function of the product over 2.5%.
One run of `section-cost` took 4.1 s per join and 0.92 ms/s, but other runs left its cores under 5% idle during the start, and 0.3.0 did not run beside it. **The goals remain unverified at full size.**
