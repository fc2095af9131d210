# The price of a group with missing quotes

## Problem

With five quotes, the third lowest lies within the honest ones whatever two members say. With fewer
it does not. Of `100, 100, 1000, 1000` the third lowest is 1,000, and nothing tells whether the two
high or the two low quotes are the honest ones. The client also chooses which quotes the ledger
sees, so the rule must hold against omission too.

## Options

These were compared by counter-example, not by measurement.

| Rule | Fails on |
|---|---|
| Third lowest of whatever arrived | `100, 100, 1000, 1000` |
| The same, but with three quotes the third must be close to the second | the case above, and `100, 1000, 1000` |
| The third must be within 25% of the quote `m` ranks below it, for `m` missing quotes | honest quotes at 900 and two at 1,000: the price leaves the honest range |
| Always require five quotes | one refusing node blocks every group that it is in |
| The third must **equal** the quote `m` ranks below it | nothing, but with a smooth price curve two quotes are never equal |

## Decision

The last rule, with a curve of six steps so that equal prices are the usual case. It has a short
proof: the complete group's median lies between those two quotes, so if they are equal, the missing
quotes are irrelevant. A property test tries 20,000 groups with two arbitrary members and random
omissions.

When the rule gives no price, the chunk moves to another group under a variant key. Variants are few
and permanent, so the client first samples 8 random groups, and uses a variant only if most of those
work. Otherwise an outage, or a low price cap, would use up the variants of every chunk in flight.

## Results

All simulated, by `make datapath-campaign` and `dishonest_test`. The honest nodes are split evenly
between two price steps, which is the worst case for equality between two steps.

| Scenario | Result |
|---|---|
| 80,000 chunks, 3 of 60 nodes refuse every quote | 7,329 chunks used a variant, none beyond the fifth |
| 80,000 chunks, 20% of votes and of payment replies lost, a node restart every 5 s, the client killed 5 times | cost 9,420,416 against 9,412,352 without faults (+0.09%); no variant |
| 1,000 chunks, 1 of 10 nodes refuses quotes at once | 317 used a variant; 33 s against 10.5 s |
| The same with a node that never answers | 349 s at first; 90 s after the change below |

The 349 s came from doubling the timeouts on each retry, which is meant for a slow client link, and
from insisting on three rounds. If a majority has answered in time, the link is not the cause: the
timeout now stays, and a group gets 3 s after its first failed round.

## Cost

A network of exactly five nodes has one group, so variants do not help. If one of them refuses to
quote and the second and third lowest of the other prices differ, uploads end with `unavailable`.
Price changes are also abrupt: 36% at the first step.

## A fault found in review

The error of a failed round first took the most frequent code among the members without a quote. One
member could thus answer `network_unreachable`, for which no variant is tried, and fail the upload.
A code now needs a majority.
