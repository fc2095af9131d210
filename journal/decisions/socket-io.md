# Socket I/O: batches, the unsent limit and congestion control

All figures are from one shared VM at load averages of 7 to 19, three alternating runs of
`transport_benchmark --payloads-only` with one constant changed. The noise is 20 to 30%.

## CPU per byte

The reference is a bare `SSL_write` and `SSL_read` loop on blocking sockets with the same cipher and
socket options, measured in the same runs. GB per CPU-second, loopback:

| Variant | Send | Receive |
|---|---|---|
| Reference, no framing or event loop | 0.87, 0.98, 1.07 | 0.96, 1.06, 1.27 |
| Batches of 16 KiB | 0.57, 0.59, 0.60 | 0.72, 0.82, 0.90 |
| Batches of 64 KiB | 0.73, 1.08, 1.14 | 1.12, 1.12, 1.23 |
| **Batches of 256 KiB** | 0.89, 0.97, 1.26 | 1.16, 1.22, 1.39 |
| The same with a fixed unsent limit of 16 KiB | 0.59, 0.61, 0.86 | 0.85, 0.89, 0.98 |
| The same with Reno | 1.18, 1.23, 1.42 | 1.27, 1.27, 1.34 |

A custom BIO collects records in a buffer that all connections share. That costs one more copy, and
pays for the event loop: the transport equals the reference. The profile of both threads is 52%
libcrypto and 27% kernel, so OpenSSL 3.0's AES-GCM is the limit that remains. Kernel TLS was not tried.

`std::ranges::copy` from `const char` into the payload buffer compiled to a loop that took 12% of the
receiver's samples. Replacing it with `string_view::copy` gained less than the noise (1.11, 1.22, 1.40
before); the time was probably cache misses on the destination.

A handshake costs 0.9 ms on each side, with its socket calls and one request. It was not optimized.

## The unsent limit

Priorities in the process are useless if the kernel has already accepted a megabyte. Through the
test bed's shaper (MTU 1500, 100 ms of queue, 12 s per run), with heartbeats on the loaded connection:

| Link | `TCP_NOTSENT_LOWAT` | Mbit/s | Median heartbeat, ms |
|---|---|---|---|
| 5 Mbit/s, 40 ms | none | 4.9 | 565, 572, 588 |
| | 16 KiB | 4.7 | 86, 87, 87 |
| | **20 ms of the rate** | 4.7 | 86, 87, 92 |
| 100 Mbit/s, 80 ms, 0.5% loss | none (9 runs) | 83.5 to 86.9 | 253 to 284 |
| | 16 KiB | 71.8, 73.1, 75.0 | 254, 262, 387 |
| | **20 ms of the rate** (9 runs) | 76.6 to 87.6, median 83.8 | 162 to 257, median 172 |
| | 50 ms of the rate (6 runs) | 79.5 to 82.8 | 198 to 239 |

The benchmark counts bytes handed to the kernel, which flatters "none" by what is still unsent at
the end: its 4.9 Mbit/s is more than that link can carry. A fixed 16 KiB costs about 10% of a fast
link and 40% of the sender's efficiency on loopback, so the limit follows `cwnd * mss / rtt`. The guess that
20 ms was too tight for the lossy link was wrong: 50 ms gained nothing.

Each batch is also capped by the free space of the send buffer. Otherwise a peer that stops reading
would leave up to 256 KiB of ciphertext in the process, outside every budget, on each of 512
connections.

## Congestion control

| Link | BBR | Reno |
|---|---|---|
| 100 Mbit/s, 80 ms, 0.5% loss: Mbit/s | 76.6, 81.3, 87.6 | 2.3, 3.5, 4.3 |
| 5 Mbit/s, 40 ms: median heartbeat, ms | 86, 87, 92 | 135, 136, 137 |

Every socket asks for BBR, although it costs about 20% more sender CPU on loopback. CUBIC was not
measured: it is not in this machine's `tcp_allowed_congestion_control`.

The socket option silently overrode the test bed's `congestion_control = "reno"`, which only set the
namespace's default. The test bed now sets it on its route, which wins over the socket option (4.3
Mbit/s on the lossy link).
