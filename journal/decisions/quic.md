# QUIC with BBR for payloads: built, measured and removed

## Problem

[Scheduling by credit](upload-credit.md) missed several goals under loss-based TCP: 66% of a satellite link, 78 to 84% with a weak section, and 7.4 s for 32 MiB.
A model had given one lossy flow 81 Mbit/s with ngtcp2's BBR, against 2.7 with CUBIC. QUIC would bring that to every kernel.

## What was built

Commit `54a58b8f` has it, and the next one removes it. Build it with `-DLARKSPUR_QUIC=ON` and ngtcp2 1.11, from Debian 13's source package.

| Option | Verdict |
|---|---|
| A second `Transport`, with its own TLS handshake and a stream per call | Not built. It needs OpenSSL 3.5 or GnuTLS, and a second copy of the pool, the limits and the calls to relayed nodes |
| **A QUIC connection beside each TLS connection that carries a payload** | Built, in about 800 lines |

Its keys come from the TLS exporter, so its handshake has no public-key operation and overlaps the request for credit. Requests and credit stay on TCP. Each segment of a payload names how many
TCP bytes precede it. So a payload starts on TCP and moves once the channel is open, and an old peer, a proxy or blocked UDP needs no negotiation and costs no time.
It sends with `UDP_SEGMENT`, and receives with `recvmmsg` at most every 4 ms.

## Measurements

Real programs on the test bed, with MTU 1,500: one run per cell, three or four scenarios at once on 32 cores. "BBR" is TCP with BBR in every kernel.
QUIC ran on the code just before `dbbfb6c1`, with that commit's record layer; its commit was rebased afterwards.

| Scenario, seed | Measure | Reno | BBR | QUIC |
|---|---|---|---|---|
| `link-300`, 505 | % of the link | 87.4‡ | 88.1§ | 83.7 |
| | Nodes' ms per chunk, with their idle cost; client's s per GiB | 131; 11.6† | 119; 11.6†, and 67; 9.8§ | 183; 20.6 |
| | Largest node; client, MiB | 45; 455† | 32; 458§ | **87; 531** |
| `link-weak-section`, 43 | % of the link | 81.0‡ | not run | 83.4 |
| | Largest node; client, MiB | 61 to 64‡ | | **108; 547** |
| `link-satellite`, 506 | % of its two links | 68, 66† | 71, 65† | 54, 51 |
| | Nodes' ms per chunk; client's s per GiB | 259; 34† | 228; 34† | 468; 57 |
| | Largest node; client, MiB | 30; 401† | 28; 424† | 61 when last sampled, and **the check failed**; 477 |
| `link-short`, 503 | Median; slowest, s | 7.1; 9.3§ | 6.4; 10.3§ | 7.3; 12.6 |
| | Nodes' ms per chunk; client's s per GiB | 239; 37§ | 193; 30§ | 391; 45 |
| `node-cpu`, 37, side by side | % of the link | 79.3 | 80.1 | 76.0 |
| | Nodes' ms per chunk above idle; client's s per GiB | 129; 15.8 | 94; 14.1 | 331; 27.3 |
| | Largest node; client, MiB | 27; 297 | 25; 296 | 42; 324 |

Bold figures failed a check of memory. QUIC passed all other checks, which include reading an upload back.

- † Six scenarios ran at once, and the host withheld a tenth of the CPU time. That series had `link-300` at only 66% with Reno and 64% with BBR, and `link-short` at 9.2 and 9.7 s.
- ‡ From the [earlier series](upload-credit.md#real-processes), at `8b52f494`. A repetition of `link-300` exceeded the benchmark's time limit before its report.
- § A later series, with [larger socket writes](data-path-cpu.md). Its final reads were cut off after 2 s, so the two checks that need them did not pass.

## Decision

TCP stays. QUIC wins no scenario clearly, takes up to 2.6 times the nodes' CPU time, and breaks both memory limits.

- **Loss was the wrong explanation** for the satellite link. The kernel's BBR shows about what a tuned QUIC could give with this scheduler: nothing there, a point at 300 Mbit/s, and 0.7 s for 32 MiB.
- **The model had one long flow.** Here a flow carries one chunk, mostly in BBR's startup, and many start at once. In an early run with bursts of ten packets, on a loaded machine,
  the client's queue dropped 13% of its packets. Bursts then followed the rate; the drops were not counted again. They are the likely cause of the loss on the satellite link.
- **The estimate of 1.3 to 2 times the CPU time omitted wake-ups.** Each burst and each acknowledgement wakes a process whose caches are cold, where TCP's stay in the kernel.
- **Unacknowledged and reordered bytes are the process's memory,** outside the payload pool.

A link of 1 Gbit/s was not measured. In the simulator BBR lifts it from 57 to 95%, so that is where QUIC may still pay.

## What finishing it would take

- Sending from the `Payload` without a copy, and flow control that the pool accounts for.
- One connection for all flows to a peer, closed when idle, and limits of the scheduler that suit fast flows.
- A fallback when UDP stops during a transfer. The path monitor and the checks of progress see only TCP.
- IPv6, path MTU discovery, a UDP port mapping and its share of the NAT's table, and sockets for Windows and macOS.
- ngtcp2 in the packages and cross builds: Debian 12 has only 0.12.
- A review of the key schedule, a fuzz target, and UDP in the test bed's firewall and partitions. No fault test has run against it, and of 0.3.0 only a client, on loopback.
