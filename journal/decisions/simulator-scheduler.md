# Running 30,000 simulated nodes on several threads, deterministically

## Problem

A storm at 30,000 nodes is 1,380 simulated seconds of production code. It costs about 12,500
CPU-seconds (1,891 s at 6.6 cores), so one thread would need hours. Threads must not change the
result, or a failing seed could not be replayed.

## Design

Every packet takes at least 10 ms, the lookahead. Within a window of that length no host can affect
another, so the hosts of one window run in any order and on any thread. Each host has its own timer
queue and random generator. Hosts are dealt into shards; a packet goes to the inbox of its target's
shard, and enters the target's queue at the start of the next window, sorted by sender and order of
sending. That order does not depend on the number of shards. Faults, workload and checks run between
windows, on one thread. A hash of all event times, `trace_digest`, shows whether two runs are equal.

Optimistic execution was not tried: coroutine frames cannot be rolled back.

## Threads

`larkspur-sim run idle --nodes 900 --threads N`, on an 8-core virtual machine that ran nothing else.
All runs had the same digest. The series was cut short, so these are one or two runs each.

| Threads | Seconds | Speed-up |
|---|---|---|
| 1 | 58.9, 62.0 | 1 |
| 2 | 42.1, 36.4 | 1.5 |
| 4 | 30.3 | 2.0 |
| 8 | 25.6 | 2.4 |

At that size a window holds about 1 ms of work. At 30,000 nodes 8 threads kept 6.4 to 6.6 cores busy;
the speed-up itself was not measured there. Campaigns use one process per seed instead.

The barrier does badly on an oversubscribed machine, because one preempted thread holds up the
window: 16 threads got 2 to 5 cores at load averages of 60 to 470. Letting the calling thread run
shards too, and waiting only for shards that have begun, did not cure that, and its gain alone was
not measured. That run was abandoned after 90 CPU-minutes, and repeated on a machine of its own.

## Where the time goes

The first estimate, 8,000 CPU-seconds, was too low, because it scaled the idle cost and ignored the
joins. At 30,000 nodes the 3 minutes of joining took 10.4 minutes, an idle minute 28 s, and a minute
of the storm 85 s.

The profile is flat: outside `malloc` no function passes 8%. A host handles about one event per
window, so its memory is presumably cold each time. That suggested the allocator and the page size.
CPU-seconds for `idle --nodes 900` on one thread, one run each, side by side on a loaded machine:

| Allocator | 4 KiB pages | Huge pages |
|---|---|---|
| glibc | 81 | 55 |
| mimalloc 2.0 | 66 | 58 (`MIMALLOC_LARGE_OS_PAGES`) |
| jemalloc | 78 | 73 |

With 3 threads, glibc with huge pages took 83, with a larger thread cache and no fast bins too 71,
and mimalloc 72. So the make targets set glibc's tunables, which need no dependency. On the quiet
machine they gain less: 25.6 s against 29.9 s with 8 threads.

`glibc.malloc.hugetlb=1` alone left two thirds of a threaded run on small pages. With
`top_pad` at 64 MiB the share of huge pages rose from 32% to 89%, but the joins at 30,000 nodes were
no faster (10.8 minutes, on another machine and a later commit).
