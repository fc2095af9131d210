# One protocol implementation for processes and the simulator

## Problem

Routing, repair and payment fail at scale and under rare interleavings. Only a deterministic
simulator reaches those cheaply, and it proves something only if it runs the production code. So
protocol code cannot name a socket, a thread or a clock, and 30,000 instances of it must fit in one
process.

## Options

None of these was benchmarked against another; the choice was made on the arguments below.

| Option | For | Against |
|---|---|---|
| Sans-I/O state machines | No runtime at all | An upload is lookup, quote, pay, store and fail over, each with timeouts: as explicit states that is several times the code |
| `asio::awaitable` everywhere, on a simulated executor | A maintained library | Asio enters every header. Its cancellation is cooperative, so a killed node would keep running until each coroutine noticed |
| A small `Task` type over an `EventLoop` interface | Sequential code; Asio stays inside `transport` | About 400 lines of our own to maintain |

## Decision

`Task`, with **cancellation by destruction**. Every awaiter unregisters itself in its destructor,
so one mechanism gives timeouts, hedged requests, shutdown, and the simulator's `kill -9`. Waiters
resume only from the loop, never inside a notification, so a task is never destroyed while it runs.
Work on other threads owns its data, because its caller may be gone when it ends.

The cost: cleanup must be in destructors, and a reference must not be held across `co_await` if its
target can be erased. The sanitizer build of the simulations is the check.

## Related choices

- **Requests flow only from the dialling side of a connection.** Two busy co-holders then have two
  connections instead of one. In return every answer proves that the peer was dialable, which is
  the rule for routing tables.
- **A request's payload is sent only when the handler asks for it.** This costs a round trip, which
  concurrency hides. A busy node or one that has the chunk costs the sender no bytes, and no payload
  is buffered before it is admitted.
- **Quotes expire on the ledger's clock.** A quote request carries a beacon that the ledger signed,
  and the expiry derives from it. With the node's clock, a node that is hours behind would sign only
  expired quotes; with a time that the client supplies, a client could keep a low price for ever.
- **Positions are 64 bits.** The chance that two of 320,000 positions are equal is 3e-9, and node
  ids break that tie, so ranking needs no 256-bit arithmetic.
- **Signatures cover the bytes as sent**, behind the type name and the network id. Protocol Buffers
  has no canonical encoding, and none is needed if nothing is re-encoded.
- **Clang 19 only.** It is in Debian 12 and matches the linter. GCC 12 was not tried, because of its
  reported faults in destroying temporaries inside `co_await` expressions.

## What failed

`std::stable_sort` of libstdc++ 12 does not compile under Clang 19 with `-Werror`: it calls the
deprecated `get_temporary_buffer`. The code sorts by a total order instead.
