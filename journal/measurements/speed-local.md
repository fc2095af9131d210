# Speed on one machine

## Problem

On loopback nothing but CPU and the disk limits a transfer. The goals, with 5 copies: put at 4x Kubo
and Garage and 2x SeaweedFS, get at 1 GiB/s, half of the best peer's CPU and memory, and 10 Gbit/s
from a client on 4 cores. The figures are from `tools/bench.py` or the same commands by hand, with
2 GiB, on 32-core virtual machines that ran nothing else. The final table is in
[results-0.1.0.md](results-0.1.0.md#on-one-machine).

Those machines were noisy. Cold get of similar code ranged from 360 to 1,120 MiB/s among them, and
the first touch of guest memory is so slow that it probably caused the gets of about 210 MiB/s into
tmpfs. Only figures within one row below are comparable.

## Rooflines

`fio` wrote 1,880 to 2,290 MiB/s with direct I/O and a sync per 4 MiB. So five copies allow 380 to
460 MiB/s, and the put goals (about 390, 350 and 415) lie near that limit. A core hashes 1.54 GB/s
and runs AES-GCM at 3.7 GB/s. The profile is from a loaded machine, which inflates it:

| Nodes, s per GiB put | Roofline | Profile |
|---|---|---|
| SHA-256, 5 times | 3.5 | 4.0 |
| AES-GCM, 9 times | 2.6 | 3.6 |
| `send` and `recv` | 2.1 | 3.5 |
| Writes and syncs | 1.1 | 1.9 |
| Signatures | 0.6 | 0.8 |
| Copies in user space | | 1.8 |
| The rest: OpenSSL's record layer, our code, SQLite, `malloc`, wake-ups, faults | | 8.4 |

Sampling each thread showed what the totals hid: the client's loop thread was 85% busy at 460 MiB/s
of put and 95 to 100% at 800 MiB/s of get, while no worker passed 20%.

## Each change by itself

| Change | Without | With |
|---|---|---|
| The client's TLS and sockets on two threads; 4 cores, tmpfs, MiB/s | put 455, repeated get 777 | put 530, 524; repeated get 1,040, 996 |
| 3 compute threads instead of 8 on 4 cores, put in s | 4.99, 4.52 | 3.84 |
| Segments written from a huge page, put in s | 8.92, 7.57 | 7.31, 5.82 |
| The same, CPU s of all nodes | 46.6, 41.8 | 45.8, 37.8 |
| Chunks read with `O_DIRECT`, nodes' system s for five gets | 11.2 | 7.1 |
| The same, get in s | 1.81, 1.78, 1.90 | 1.90, 2.05, 1.88 |
| Resumed get of 50,000 small files, s (two machines; a whole get took 4 s on both) | 8.6 | 5.6 |

**Transport threads.** Each peer belongs to one thread, so connections need no locks and protocol
code stays on one loop. They cost the client about 0.4 s of CPU per GiB put. A rate limit uses one
thread, because half a limit per thread would not be reached while the other is idle. A record layer
of our own would save several copies per hop, but is cryptographic code to maintain; it was not built.

**The huge page** is uncertain. On another machine, two runs without it and without direct reads put
at 327 and 315 MiB/s, against 265 to 339 with them. It stays because the test that changed it alone
favored it twice.

**Direct reads** are a trade. Get is about 5% slower, and `verify --source` of a file that was just
read went from 1.1 to 3.4 s per GiB, because five holders now read the one disk again. They stay
because a real node's disk outruns its uplink, and the scrubber and challenges now test the disk
instead of the cache.

**Resume** was the worst gap among the other commands: resuming a restore of small files took twice
as long as starting again. The walk waited for one `stat` per file behind all queued writes, and
packed pieces were reread for a comparison that needs their chunk anyway. It is still slower than a
whole get.

## What failed

- **`O_DIRECT` for the output of get**, with two writers: 2.60 and 2.47 s against 1.90 and 2.05, for
  0.2 s less CPU per GiB. I had expected the page cache to be the limit.
- **16 concurrent source reads instead of 3**: 4.62 and 4.53 s against 4.99 and 4.52, and no gain once
  the compute pool was smaller. The upload window stayed nearly empty, which suggested slow reads;
  the cause was eight threads on four cores.
- **Huge pages for the whole heap** (`glibc.malloc.hugetlb=1`): put 366 and 356 MiB/s against 254 and
  303 at first, but 324 against 283 and 321 after the changes above. It can be set only from the
  environment, and a pool beside the heap could take a node past 64 MiB, so none was built.

## What the first pass missed

| Goal | Result | Bottleneck |
|---|---|---|
| put at 4x Kubo, 4x Garage, 2x SeaweedFS | 3.3x, 3.7x, 1.55x | The disk, 85 to 100% busy in sampled puts, at 70 to 85% of its roofline |
| Half of SeaweedFS's CPU | 0.56x, and no better than `baseline` | The profile above: outside cryptography and system calls, only copies reach 2 s |
| 10 Gbit/s on 4 cores | put 4.3 to 5.2 Gbit/s | 5.5 CPU s per GiB allow 6.2 Gbit/s; the goal needs 3.4, and the roofline is 2.9 |

The next steps would be a record layout whose payload is block-aligned, which saves the copy before
each write (0.7 s per GiB), and OpenSSL 3.1 or later, whose AES-GCM uses AVX-512.

## Second pass

The open goals were the three above, `verify` and small files. Figures are three alternating runs on
an idle virtual machine, with 1 or 1.5 GiB; each row is one machine. A variant is the same commit with
one line changed.

A profile by system call and thread showed what "the rest" had hidden. A replica cost its node 15
context switches, and each of its five calls on a worker thread cost about as much as verifying a
signature. In a restore of small files, waking threads took 18% of the samples and spinning on
one directory's lock 9%.

| Change | Measure | Without | With |
|---|---|---|---|
| A Bloom filter answers "not stored" on the loop | nodes, s per GiB | 19.1, 19.2, 19.5 | 18.7, 17.6, 18.5 |
| Full chunks are written without a copy (record version 2) | nodes, s per GiB | 17.9, 18.6, 18.5 | 16.4, 18.3, 17.3 |
| The client's database waits 20 ms between busy commits | client, s per GiB | 5.62, 5.41, 5.53 | 5.21, 5.03, 5.27 |
| Payloads in an arena of huge pages, with that wait (1) | client, s per GiB | 6.05, 5.73, 5.76 | 5.23, 5.27, 5.30 |
| | nodes, s per GiB | 19.9, 19.0, 19.1 | 19.1, 19.2, 19.5 |
| | repeated get, MiB/s | 1,015, 1,157, 1,076 | 1,318, 1,284, 1,274 |
| One worker call per small file, and 16 staging directories (2) | get, MiB/s | 54, 59, 58 | 88, 92, 79 |
| | client, s per GiB | 54, 50, 51 | 27, 25, 29 |
| Only the first of an upload's three walks opens each file | put of small files, MiB/s | 104, 108, 103 | 132, 141, 122 |

(1) The rows above it give the wait 0.3 s of this. (2) These two were not measured apart.

**The arena** is the pool that the first pass rejected. I expected it to save the nodes' CPU, and it
saved none. It stays for the client, and because writing without a copy needs aligned, contiguous
buffers. It serves every payload of 16 KiB or more, first fit, so a peer cannot fill the heap with
one size and then the arena with another. It replaced the segment writer's huge page and the client's
`malloc` settings of [client-memory](../decisions/client-memory.md). `verify` of 2 GiB went from 7.1 to 4.2 s, on
different machines; direct reads into huge pages are the probable cause.

**Record version 2** moves the padding before the payload. The alternative within version 1 was to
receive each payload at an offset that depends on its proof's size, which would tie the transport to
the store's layout. Shorter chunks stay version 1.

**Transport threads in turns.** Four of twelve networks fetched at 690 to 910 MiB/s instead of 1,300.
I suspected the choice of holders, but the log showed an even spread. In 15 more networks, the one
slow one had all six nodes on one transport thread, because the thread was a bit of the key. That
explains 3% of networks, not a third, so another cause may remain. The fix was not measured by itself.

### What did not help

| Variant | Nodes, s per GiB | Unchanged |
|---|---|---|
| ChaCha20-Poly1305, which `openssl speed` ran 1.4x faster than AES-GCM on a loaded machine | 20.0, 20.2, 19.8 | 18.7, 17.6, 18.5 |
| OpenSSL 3.5 or later from conda-forge, by `LD_LIBRARY_PATH` | 18.3, 18.0, 17.1 | 18.7, 17.6, 18.5 |
| Socket batches of 128 KiB | 17.6, 17.6, 17.6 | 16.4, 18.3, 17.3 |
| No `SSL_MODE_RELEASE_BUFFERS` | 16.6, 16.7, 17.6 | 16.4, 18.3, 17.3 |

The first pass's hope for a newer OpenSSL was thus not confirmed, and I did not put an x86-only
AES-GCM library behind the TLS provider.

### What is still missed

**Put** hardly moved: 349, 361, 362 MiB/s before the first three changes and 379, 398, 343 after. `fio`
wrote 1,240 to 1,720 MiB/s on the second pass's machines, less than in the first pass and no more than the
nodes do.

**Get of 2 GiB to the disk** ranged from 431 to 1,163 MiB/s in the final table, so I repeated it on
another machine: 570, 527, 610, 542 against 537, 720, 470, 499 for `baseline`, and 759 to 999 for a
second get (put: 354 to 391 against 283 to 311; nodes: 16.4 to 18.2 s against 19.2 to 20.3). Gets of
1.5 GiB on a third machine had reached 1,240 to 1,340. `dd` into tmpfs ran at 763, 333 and 324 MB/s
into memory that the guest had never used, and at 1,800 to 2,100 into the same memory again. That fits
the 210 MiB/s of the first pass, and that the first get on a new machine was slow (242, 249, 310). I
filled tmpfs for up to 40 s before the final runs, after which no get into tmpfs was below 1,080. The slow gets to
the disk remained, so their cause is open.

**A repeated put** went from 0.9 to 4.9 s per 2 GiB, because a node now hashes its stored copy before it
signs a receipt. A receipt for a corrupt copy would be a wrong answer, so this stays.
