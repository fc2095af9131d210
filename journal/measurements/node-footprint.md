# The node process's memory and threads

The budget is 32 MiB and 0.5% of a core when idle, and 64 MiB at the peak. Chunk buffers of 1 MiB are
allocated on one thread and freed on another. By default glibc gives threads arenas of their own,
each of which keeps its freed buffers. The node instead uses one arena, keeps the buffers on the heap
between transfers, and returns free memory every 20 s.

The workload is a put of 300 MiB and three reads of it, on a shared machine at a load average near
100. Each memory figure is that of the worst node. One run with 50 nodes, before the last change
below:

| | Resident MiB | Threads |
|---|---|---|
| After the start | 17.6 | 9 |
| Peak | 41.3 | 11 |
| Idle, a minute later, at 0.26% of a core | 20.2 | 11 |

The allocator settings first made the peak worse. The store allocated a block-aligned buffer for each
batch; an aligned request needs more room than the equal buffer freed before it, so the one heap
fragmented. Each segment writer now keeps its buffer. Seven nodes, three alternating runs:

| | Peak, MiB | CPU of all nodes for the put, s |
|---|---|---|
| glibc defaults, a buffer per batch | 40-41 | 8.2-9.1 |
| One arena, a buffer per batch | 42-52 | 7.4-7.8 |
| glibc defaults, one buffer | 41-43 | 6.5-8.4 |
| **One arena, one buffer** | 35-36 | 6.6-8.0 |

The settings save about 6 MiB. The expected saving of CPU from fewer page faults is within the noise.
