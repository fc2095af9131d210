# The data path's CPU time: records in place, and fewer wake-ups

## Problem

The goals are ratios to release 0.3.0: 0.55 for the nodes in `node-cpu`, 0.5 on 200 loopback nodes, 0.65 for a client's `put`, and 0.6 for `verify`. All four are still missed.

`perf` shows a flat profile in `node-cpu`. So a temporary patch logged the cause and the CPU time of each iteration of the loop. Per chunk, over all nodes' loop threads, on a loaded machine:

| Cause | Iterations | ms |
|---|---|---|
| Payload bytes or a part of a record arrived | 442 | 68 |
| A socket became writable | 303 | 32 |
| A handshake | 20 | 21 |
| Timers, and wake-ups without a handler | 630 | 25 |
| Requests, responses and workers' results | 237 | 48 |

On seven loopback nodes, writing to tmpfs took 32%, SHA-256 15%, AES-GCM 12%, the sockets 10%, and `memmove` and libssl 5%.

## Changes

**Records are protected in place.** libssl copied each byte twice in each direction. It now makes only the handshake, and `RecordCipher` gets the traffic secrets, as kernel TLS would.
[An earlier pass](../measurements/speed-local.md) had rejected this as cryptographic code to maintain. It has about 130 lines, its tests run against libssl, and the wire format is unchanged.

**A socket has two watermarks.** With one, the sender woke when half of 32 or 64 KiB was sent, and for each 8 KiB of a payload's last 64. It now writes up to 400 ms of its rate, and wakes when 8 KiB or 10 ms remain.
A node reads a frame when all of it has arrived, or after 0.9 s. The price is that a control message can wait 400 instead of 250 ms behind a chunk, and 100 instead of 20 ms behind a block.

**The client** rereads a source without reliable times on three threads with XXH3, and `get` writes up to eight pieces per call to a worker.

## Measurements

On 32 otherwise idle cores, with all files on tmpfs. Loopback: 1 GiB on seven nodes, medians of three alternating runs. `node-cpu`: one run each, side by side, while the host withheld a tenth of the CPU time.

| | 0.3.0 | Before | With the records | With all three | Ratio |
|---|---|---|---|---|---|
| `node-cpu`: nodes' ms per chunk, above idle | 212 | 202 | 185 | 168 | 0.79 |
| With the idle cost | 344 | 294 | 264 | 247 | 0.72 |
| The client's s per GiB | 22.4 | 24.1 | 22.4 | 21.6 | 0.96 |
| Loopback `put`: nodes' ms per chunk | 28.7 | 27.5 | 25.5 | 24.9 | 0.87 |
| The client's s per GiB | 6.7 | 6.7 | 6.6 | 6.3 | 0.94 |
| `verify`: nodes' ms per chunk | 17.4 | 11.9 | 11.8 | 11.5 | 0.66 |
| 200 nodes, three uploads of 512 MiB: ms per chunk | 45, 68, 47 | | | 36, 40, 39 | 0.82 |
| `link-short`, one run: median; slowest, s | | | 7.5; 9.6 | 7.1; 9.3 | |

| Seven copies, three runs | `put`, MiB/s | `get`, MiB/s | Servers' s per GiB put |
|---|---|---|---|
| 0.3.0 | 272-323 | 848-1,020 | 29-31 |
| Before | 340-365 | 849-1,037 | 27-29 |
| With the records | 373-392 | 1,074-1,178 | 26-27 |
| With all three | 388-410 | 1,194-1,261 | 25-26 |
| SeaweedFS 4.18, eight streams | 474-519 | 2,775-3,142 | 50-53 |
| Garage 2.2.0, eight streams, in another series, in which SeaweedFS put 417-531 | 214-271 | 250-312 | 71-81 |

`link-300` with Reno has **no run on idle cores** with these changes. On a shared machine, side by side, its first 100 s averaged 247 Mbit/s with the watermarks and 232 without.
Another run with them, at a load average of up to 450, passed all checks at 59% of the link.

## Wrong guesses, and what remains

- **I expected the watermarks to save a third,** from the first table. They saved 9%, in one run. I did not get a valid count of the wake-ups afterwards.
  Probably the send buffer, which Linux sizes by the congestion window, bounds a write, and more of an iteration's cost follows its bytes than I assumed.
- **`verify` is near its bound.** It hashes six times instead of eleven, which is 47% of its time, and reading from tmpfs is 23%.
- **Half of 47 ms on 200 nodes is below the 25 ms on seven,** where hardly any connection is new. It needs cheaper bytes: AES-GCM with VAES, which OpenSSL 3.0 lacks, or two SHA-256 streams at once. Neither was tried.
- **The client's `put`** spends 26% on the two hashes that the format requires, 10% on signatures and 9% on AES.
- **One node's loop limits `put`:** it was 85% busy. For `get` no thread was over 57% busy, and the limit was not isolated. SeaweedFS writes eight files, and neither hashes nor decrypts.
