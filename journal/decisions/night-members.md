# Night members

## The problem

[Surplus copies](nights.md) made later evenings cheap, but groups were still incomplete for up to 47 minutes after a return on day 3.
Part-time nodes leave and return in a random order. One that ranks ninth is a member only when three nearer ones are off and it is not, which may first happen
after weeks. It then fetches at the pace of its link what it could have had for days.

## Options

| Option | Verdict |
|---|---|
| Keep a returning node syncing until it has what it inherits | Does nothing for departures, and breaks the bound on activation. By reasoning. |
| Rank only full-time nodes | Concentrates a storm on 70% of the links. Rejected by a fluid model. |
| **Every node before the fifth full-time one fetches the chunk in the background** | These are the copies that the nights would make anyway. |

A part-time node cannot compute that rule, since it is off when the others are. The holders can, so they mark such chunks in their lists, and the node believes
three of them within the first 14 ranks. The lists are those of a refill. As a member's lists they would not change each evening, but their chunks would fill the queue ahead of urgent ones.

## Results

Simulated, 48 nodes, seed 1, year one; minutes at most. A dash means that no sample of a minute found a group incomplete. "Before" is from the earlier entry.

| Day | 1 | 2 | 3 | 4 | 5 | 6 to 8 |
|---|---|---|---|---|---|---|
| After a departure, before | 97 | 4 | | | | |
| After a departure | 97; the links need 96 | - | - | - | - | - |
| After a return, before | | | 15 | 15 | | |
| After a return | 75; the links need 71 | 3 | - | 3 | 2 | - |
| Copies per chunk (before: 9.43 on day 5) | 9.15 | 9.38 | 9.42 | 9.44 | 9.45 | 9.47 |

`nights-year-five --nodes 48` ran only its first day: 62 minutes after a departure and 45 after a return, where the busiest link needed up to 71 and 142.

## The day of a replacement

On day 9 of that run a departure still seemed to take 66 minutes, where the links needed 8. It had been 128. **The cause is not isolated**, since reaching that day takes 30 CPU-minutes.
A joiner was syncing, and the meter blames the last departure even if the groups were complete in between.

My guess was that the joiner's bands activated without the chunks that they inherit at night. I made them wait, but the test of that passed without the change too,
so it was removed. By the code, inherited chunks already go first. Not examined: a new band waits only a minute for its standby copies.

## Limits

Who is part-time is known only in memory, by the nodes that stayed on. Nodes over 80% full fetch nothing in advance.
