# Speed on one machine

## Problem

On loopback nothing but CPU and the disk limits a transfer. The goals, with 5 copies: put at 4x Kubo
and Garage and 2x SeaweedFS, get at 1 GiB/s, half of the best peer's CPU and memory, and 10 Gbit/s
from a client on 4 cores. The figures are from `tools/bench.py` or the same commands by hand, with
2 GiB, on 32-core virtual machines that ran nothing else. The final table is in
[performance](../docs/performance.md).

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

## What is missed

| Goal | Result | Bottleneck |
|---|---|---|
| put at 4x Kubo, 4x Garage, 2x SeaweedFS | 3.3x, 3.7x, 1.55x | The disk, 85 to 100% busy in sampled puts, at 70 to 85% of its roofline |
| Half of SeaweedFS's CPU | 0.56x, and no better than `baseline` | The profile above: outside cryptography and system calls, only copies reach 2 s |
| 10 Gbit/s on 4 cores | put 4.3 to 5.2 Gbit/s | 5.5 CPU s per GiB allow 6.2 Gbit/s; the goal needs 3.4, and the roofline is 2.9 |

The next steps would be a record layout whose payload is block-aligned, which saves the copy before
each write (0.7 s per GiB), and OpenSSL 3.1 or later, whose AES-GCM uses AVX-512.
