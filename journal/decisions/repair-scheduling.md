# Repair near the bandwidth bound

## Problem

With large stores the links limit repair. It should take at most 1.5 times the bound and serve the
rarest chunks first, with no planner: each receiver knows only its own cells. The `bandwidth`
scenarios compute the bound by assigning each missing replica to a surviving holder and moving
transfers until no move helps. The measured time includes about 45 s of failure detection and the
competing client traffic; the bound includes neither. All figures are simulated.

## Order

| Change | Result |
|---|---|
| Cells in order of estimated copies, addresses in any order within a cell | Of a joiner's first 50 chunks, 19 were single copies. Rare chunks hid in cells of common ones. |
| A pass fetches only the rarest chunks of its cell, which then queues again | At least 40 of 50. It costs one more listing per level. |
| The source also serves the fewest copies first | 200 nodes, 15% dropped: the mean wait of two-copy chunks fell from 91 to 76 s, and repair from 235 to 220 s. |

That first scenario had a bound of 157 s and a ratio of 1.40, and 1.55 on mixed links with a bound
of 151 s. Detection was a fifth of those times, so I changed it to drop a quarter of 160 nodes.

## Time

Repair time and its ratio to the bound, 16 positions and 2 standbys. Each row adds to the last
adopted one.

| Change | Seed 1 | Seed 2 | Seed 3 | Mixed links, seed 1 |
|---|---|---|---|---|
| Sources share equally among requesters | 610 s, 1.39 | 540 s, 1.65 | 695 s, 1.20 | 330 s, 1.16 |
| The longest estimated time goes first | 560 s, 1.28 | 500 s, 1.52 | 685 s, 1.18 | 370 s, 1.31 |
| The largest backlog instead (not adopted) | | 505 s, 1.54 | | |
| 7 transfers in flight instead of 4 | 525 s, 1.20 | 435 s, 1.33 | not run | 360 s, 1.27 |

A timeline of an 80-node run explained the first row. The node that lacked the most, 1,253 chunks,
got 0.7 a second like everyone else, and fetched alone for the last minute. Serving by estimated
time helped on equal links and cost 40 s in one mixed run (it gained 10 and 5 s in two others). I
expected the rest from a more aggressive priority, and was wrong: with 4 requests per receiver, many
senders simply had none.

On mixed links with seed 3 (885 s, 1.09), the median two-copy chunk got a new copy after 80 s and the
median three-copy chunk after 75 s, which failed the scenario's check of the order. Before changing
the scheduler, I computed what a planner with full knowledge and strict order would achieve:

| Surviving copies | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Median of the planner, without failure detection | 1.1 s | 17.3 s | 4.1 s | 7.8 s |
| Median of the nodes | 50 s | 80 s | 75 s | 105 s |

The planner fails that check too, by 13 s where the nodes fail by 5 s. One pair of holders with 9 and
11 Mbit/s has 660 of the two-copy chunks, and only idling the other links could restore the order. So
the check was wrong. It now allows a median to exceed the next one by as much as the planner's does,
and is unchanged wherever the planner's medians are in order. The planner is greedy, so its inversion
is no lower bound, and equal links remain the strict test of the order. With one position it does not apply,
because distant groups share no link.

## Positions and standbys

The table is in [results-0.1.0.md](../measurements/results-0.1.0.md#repair). Two standbys cut the urgent traffic to a quarter for 40% more disk,
and 16 positions cut the time to a third. One position also varies far more: its bounds for three
seeds were 1,269, 2,096 and 6,401 s, against 439, 328 and 580 s. Sixteen positions without standbys
lost 173 chunks, because they form many more distinct groups that can all fail. So the defaults are
16 and 2, together.
