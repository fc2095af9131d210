# A client's connections and dials

## Problem

Among [30,000 nodes](../measurements/scale-home-links.md), a gigabit `put` got 44% of its link with default options and 70% with `--nat-entries 200000`. The default had 512 connections and 1,000 dials at once, and then 25 a second.
Below half of that budget, lookups and quotes went through relays. Only chunks could exceed it, through a second mechanism with its own bucket and circuit breaker.

The budget also charged the wrong thing. A router's table holds the open connections and the recently closed ones, but the budget counted dials. So opening 640 connections that are then kept left 36% of it, and an explicit
`--nat-entries 2000` could take 2,000 entries besides 512 older connections.

## Options

| Option | Result |
|---|---|
| Larger constants | They fill a small table, and leave the two mechanisms |
| A burst of half of the entries | 640 connections fit, but the steady rate falls by a third, and old connections stay uncounted |
| Exact accounting, without pacing | A client that has used all entries then cannot dial for up to 120 s |
| **Reserved entries for open connections, which are charged when they close** | Chosen. The pool fills at once, and a test with random closes peaks between 90 and 100% of the entries |

The default is now simply a large table of 32,768 entries, which a detected stall lowers. That removed `DialOverdraft` and the exempt dials.

The detector evaluates dials in the order of their starts, 3 s later. Counting each outcome when it is known would not do: in a burst of 700 dials all answers come first, and the stalls of a few dead nodes then look like a run of failures.
Its threshold is half of the dials instead of a fifth, because a quarter of the nodes may be unreachable at once.

The price is that an explicit value permits fewer replacements: 7.8 instead of 12.5 a second with 2,000 entries, beside 750 open connections instead of 512.

With `--nat-entries 2000`, one dilated run of `gigabit-300` with 1,000 MiB had at most 773 descriptors open, filled the link in both directions once it had started, and returned the right bytes.
Three of the upload's 16 progress lines named `router`. That run was too short to use up the budget for long.

No run at full size has used these limits yet. Their expected gain is the one that `--nat-entries 200000` had there. The back-off is tested with real sockets whose SYNs are dropped, but not behind a real router.

## Does a kept connection stay fast?

Plain Reno sockets through the shaper, on one machine, with a round trip of 80 ms and 0.3% loss. Each figure is the mean of 100 transfers of 1 MiB, with a standard error of 0.1 s.

| Connection | Seconds |
|---|---|
| Kept, and always busy | 2.6 |
| Kept, and idle for 2 s before each transfer | 2.9 |
| The same without slow start after idle | 2.3 |
| New, with its TCP handshake but without TLS | 1.4 |

Slow start after idle costs a tenth to a fifth, and Linux has no socket option for it. It is the smaller effect: a kept connection has left slow start for good, so on a lossy path a new one is twice as fast.
The default budget therefore permits a new connection for each chunk of a gigabit. The socket buffers and watermarks stayed as they were, since such a flow has only about 50 kB in flight.
