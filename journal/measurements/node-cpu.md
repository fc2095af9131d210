# The nodes' CPU time per saved chunk

## Problem

The goal is 40 ms for all seven copies on cold connections. It came from loopback, where release 0.1.0 took 75 ms and the bytes 17.
Virtual machines on real paths took 130 to 165 ms, and nobody had profiled them.

## Method

The scenario `node-cpu` saves 264 chunks on 300 nodes in four sections, a third of them relayed, with Reno and an MTU of 1,500. The figure is
`node_cpu_ms_per_chunk` minus `node_idle_cpu_ms_per_chunk` in the report's `ingest`. One run each, alone on a virtual machine of 8 cores:

| | With the idle cost | Idle | Per chunk, ms |
|---|---|---|---|
| `7096fca` | 294 | 131 | 163 |
| With `SO_RCVLOWAT`, 64 KiB writes, and proofs checked on the loop; other modules had changed too | 289 | 138 | 151 |

The idle minute has one burst of background work. Against the quiet 20 s just before the upload, the figures are 190 and 191. So no gain is shown.

## Where it goes

`perf record -g` of all nodes during the upload of the second run. A fifth of the samples are the idle cost.

| Share | Work |
|---|---|
| 32% | OpenSSL and libsodium: handshakes, AES and SHA-256 |
| 16% | The C library, half of it `malloc` and `free` |
| 15% | Socket calls and `epoll` |
| 13% | Larkspur and Asio, over half of it in the transport and the loop |
| 11% | Clearing new huge pages for payloads |
| 4% | The store: writes and SQLite |
| 9% | Scheduling, interrupts and the rest |

A chunk takes 12 dials. Six are its forwards, and a dial-back adds one for each relayed holder. By `strace` on a smaller network,
each copy takes about 85 reads and 90 writes, half of them control messages under 1 KiB. By the code, each copy is hashed once and
its proof checked once, and it is copied twice in the receiving process and once in the sending one. `ConfirmChunk` already spares the later offers.

`transport_benchmark` gives the cost in one process with warm caches, on a loaded machine: 2.1 ms per handshake for both sides, and 2.9 ms per MiB sent and received.
That is 25 ms for the dials, 19 for the bytes and 5 for the hashes. So the roofline of this protocol is about 50 ms, above the goal,
and 300 processes on 8 cores take three times that. Functions of a few instructions, such as `__errno_location`, take 0.5% each, which points to cache misses after each wake-up.

## Changes

| Change | Gain |
|---|---|
| A receiver sleeps until the rest of a frame has arrived, and a sender writes 64 KiB of a long payload at once | Within the noise, as above |
| A node keeps one huge page between chunks, and the segment writer no longer reserves 1 MiB for a 4 KiB header | At most the 11%; not measured. It costs 2 MiB when idle |

The wrong guess was that a wake-up per packet was most of the cost. The test bed's shaper passes segments in batches, so it may hide that gain.
Reaching 40 ms needs fewer dials or a cheaper handshake than OpenSSL 3.0's. Neither was built.

## On loopback

| `make bench`, three alternating runs on 32 idle cores | `387c949` | 0.1.0 |
|---|---|---|
| `--nodes 6 --standby-count 0`: put; get; second get, MiB/s | 291-380; 443-662; 822-1,049 | 340-391; 290-912; 1,082-1,273 |
| Nodes' CPU, s per GiB put; a node's peak, MiB | 17.1-19.8; 39 | 17.3-18.6; 38 |
| The client's peak, MiB | 1,931 | 411 |
| `--nodes 100 --mib 256`: put; nodes' CPU | 233-259; 38-42 | 296-345; 31 |

With 6 nodes the CPU time is unchanged.
With 100 it is about a quarter higher, for a put of one second that follows the nodes' start. That difference was not isolated.
The client's larger peak is its window, which above 1 Gbit/s follows the rate.
