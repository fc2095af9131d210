# A monthly traffic limit, and the uplink

## Problem

A volunteer with a capped connection could only set a rate. A rate that is safe for 1 TiB a month is
200 KiB/s each way, at which a storm's 1 GB of repair takes 80 minutes. A plain counter that stops the node
is worse: capped nodes would all vanish in the last days of each month, which is a correlated failure.

## Decision

The limit first caps the bands, at one per 64 GiB. By calculation, a band holds 30 GB after a year, and
moves about 10 GB a month for uploads and repair; so half of the limit pays for joining, and an ordinary
month uses a sixth. That is an estimate, so pacing enforces the limit:

| Option | Why not, by reasoning |
|---|---|
| Rate = remaining bytes / remaining time | It is the fixed rate again, with no burst for a storm. |
| One reserve for both directions | A joining node spends the surplus on downloads, and then serves readers and audits at the minimum rate. |
| Release bands when the surplus is gone | Each release makes other nodes fetch 30 GB, and the next month reverses it. |
| **Two reserves** | Chosen. |

Downloads run freely until only half of the limit's share of the remaining time is left; uploads until a
quarter is left. Below its reserve, each direction gets a quarter of remaining bytes / remaining time.

On virtual time, with endless demand at 100 MiB/s each way and a crash every day, a node moves 89 to 92%
of 1 TiB in the month (the rest is the allowance for headers), and at least 6.6 GiB on every day. Control
messages are counted but never delayed, so a flood of requests can exceed the limit. The 10% for headers
is a calculation for an MTU of 1,500, and was not compared with a provider's count.

## Measuring the uplink

A band needs about 1 Mbit/s. The peak of a node's own traffic is only a lower bound, and a new node has no
peers that trust it, so it sends padded requests to the ledger: 1, 2, 4 ... 32 connections of 500 KiB,
until a round lasts 4 s. On a simulated link with 400 ms of round trips per request, that reports 80 to
100% of 1 to 64 Mbit/s, within 20 s. Faster links need no precision, because 64 bands is the maximum.

Only registration and `init` measure. The first design measured at any start without a saved value, so
an upgrade of all nodes would have divided the ledger's downlink between them, and released most bands.

## On real processes

A node whose limit was used up stayed in every peer's table and in the census for the test's 60 s, while an upload and two
downloads succeeded. It moved 0.27 MB in that time, so control messages do exceed an exhausted limit. In a single run, a count
of 98 MB survived `SIGKILL`, and a restart with a limit of 256 GiB instead of 4 TiB left 4 of 16 bands.
