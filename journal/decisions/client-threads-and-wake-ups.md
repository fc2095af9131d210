# The client's threads, and what limits loopback

## Problem

With seven copies on loopback, the goals are 870 MiB/s for `put` and 2,900 for `get`, against 423 and 1,357. At 10 Gbit/s no thread may take over 1.2 CPU s/GiB, and the client's main loop took 3.2 to 3.9 in the test bed.
The daemon had one TLS thread. **The goals for loopback are missed, and so is the main loop's.** All figures are from one virtual machine.

## Where the time goes

`perf` on `tools/bench.py --nodes 7 --mib 2048` on tmpfs, with the programs of `f9b22bd3`, in CPU s/GiB.

| Thread | Time | Largest parts |
|---|---|---|
| One node's loop in `put` | 2.2 | AES-GCM 0.82, the kernel 0.74, Ed25519 0.13, the copy into the payload 0.05 |
| Its workers | 1.8 | SHA-256 0.76, the kernel 0.85, mostly for tmpfs |
| The client's main loop in `put` | 1.05 | the allocator a quarter, the kernel a sixth |
| Its other threads | 5.9 | SHA-256 and AES 2.4, the kernel 1.8, Ed25519 0.7 |

I had expected hashes and signature checks on the main loop, but they were already on workers. In the test bed that loop takes three times as long as on loopback, because a chunk is then sent as 16 blocks.
There the kernel takes 28% of it, mostly for wake-ups, and the C library 24%, mostly to allocate. Each block copies its request, and passes three transports with large coroutine frames.

## Loopback, by change

Three alternating runs on 16 cores with 2 GiB, while the machine's other cores were overloaded.

| | `put`, MiB/s | The nodes' CPU s/GiB | `get`, MiB/s | The client's CPU s/GiB in `get` |
|---|---|---|---|---|
| `f9b22bd3` | 365, 393, 397 | 24.1-25.5 | 1,251, 1,420, 1,520 | 2.3-2.7 |
| Eight TLS threads instead of two | 380, 408, 320 | 24.0-24.8 | 1,355, 1,532, 1,314 | 2.4-2.6 |
| Those with OpenSSL 3.5 instead of 3.0 | 412, 371, 322 | 21.5-22.1 | 1,329, 1,377, 1,414 | 2.3-2.4 |

On 32 cores with 3 GiB, the old programs had 157, 364 and 435 MiB/s for `put` and 232, 1,065 and 1,470 for `get`; the host withheld CPU time in the first two runs.
With the threads and the batching below, they had 366 to 392 and 1,264 to 1,367. **No change moved either rate beyond the noise.** None of these runs has the redesigned reads or forwarding.

- **`get` is near the rate of one output file.** A loop that only writes one file on tmpfs does 1,690 to 1,760 MiB per CPU second here, and the kernel lets only one thread write a file. SeaweedFS writes eight files. The goal needs several output files, or writes through a mapping, which I did not try.
- **`put` cannot exceed 465 MiB/s while a node's loop takes 2.2 s/GiB,** and it was about 70% busy. With free AES-GCM that bound would be 740. So 870 needs a node's TLS on several threads, which no volunteer's link could use.
- **Faster AES-GCM saves a tenth of the nodes' CPU time, and no time.** Records of 16 KiB take 0.32 s/GiB with OpenSSL 3.0, 0.08 with Intel's IPsec library, and 0.07 with OpenSSL 3.5. That library also adds 3.7 MiB to a node's 64, so I did not add it: a newer system gives the same.
- **Its SHA-256 with several streams** takes 0.85 s/GiB with four and 0.26 with sixteen, against 0.68 for one in OpenSSL. A node never has that many chunks to hash.

The threads stay for fast links, and the daemon now has as many as a command. They share one token bucket. Each waits a random extra of up to 20 ms for its turn, so that the thread that wakes fastest does not take all turns.

## Fewer wake-ups and smaller frames

Timers of at least 50 ms, and the results of payload calls that took at least 100 ms, now wait for a common tick of 2 ms. A call to a connected node no longer allocates the frames of the relay paths.

`gigabit-150` with 1,000 MiB on eight cores, with the new upload controller and about 1,000 connections; one run each, dilated by about 2 during `put`.

| | The busiest thread's CPU s/GiB: `put`; `get` | All threads | Whole; steady `put`, Mbit/s |
|---|---|---|---|
| Before | 6.1; 1.09 | 18.4; 6.8 | 359; 690 |
| With both changes | 4.7; 1.00 | 18.5; 6.7 | 341; 683 |

I did not measure the two apart. The total is unchanged, so the work has moved to the TLS threads. Dilation [overstates these times](time-dilation.md), but not fourfold. One run on 300 nodes with both changes had 3.7 and 1.7. The link of 10 Gbit/s was not run.

Two costs remain that grow with the window: 16 calls for each chunk, and a check of each chunk in transfer every 100 ms. Larger blocks on fast flows, and one check for all chunks, are the next steps.

## Parity on Windows and macOS

Those builds had ISA-L's portable code. Its assembly for ARM uses a register that macOS reserves, so both now get two functions with SSSE3 or NEON intrinsics, over ISA-L's tables.
For three parity rows on Linux x86-64, they do 5,300 MiB/s against 464. Their output equals the portable code's there, and for NEON under QEMU. They compile for both systems, but have run on neither.
