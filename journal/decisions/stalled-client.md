# A stopped client, and a client that seems stopped

## "The payload pool is full" after a SIGSTOP

From the code and a unit test, not from a trace of the run that showed it: nothing leaked. An idle
coordinator admits two uploads, a stopped client's kernel keeps its connections open, and the minimum
rate ends a transfer only after a whole interval of 15 s without progress, so after up to 30 s. For
that time one client filled the class on every node that it was uploading to.

| Option | Verdict |
|---|---|
| A shorter interval | Rejected: TCP's backoff on an overflowing link stalls healthy transfers for 10 s. |
| Not counting transfers that have not arrived | Rejected: a slow coordinator would admit more than two, which cost goodput in [uplink-overflow.md](uplink-overflow.md). |
| A sole client leaves 1 MiB free | Built first. It lowered one client's limit from 13 to 12 MiB. |
| **A second client is always admitted** | Chosen. It costs one request per class beyond the limits. |

Two stopped clients can still fill a class for 30 s.

One case had no bound. A request is judged by what its whole connection moves, because it may be queued
behind others. A peer could so keep one transfer stalled for as long as it moved others. A transfer now
ends after 10 minutes; a chunk takes 8 at the minimum rate.

## Silence of the client

Runs on a machine without free memory had gaps of 12 to 15 s between progress lines. Chunks and queries
already went to worker threads, but the main thread, which also prints, opened the home and its database
(waiting up to 60 s for a lock), synced the peer cache, and wrote listings to stdout. Which of these
blocked, if any, is not known.

Moving each call to a worker would not cover a page fault or the next such call. Instead a thread prints
the last state, with the reason, whenever the main thread is 3 s late. Nothing helps if the whole process
gets no CPU time.

`test_progress_continues_while_a_file_of_the_home_blocks` fails if that thread prints nothing.

The gaps were recorded at `8ab8165b`, and the thread came with `052f213a`, so they say nothing about it. As a stand-in for a machine without free memory,
`process_madvise(MADV_PAGEOUT)` evicted the code of a running `put` every 50 ms, at a load average above 300. It had 9,034 major faults in 40 s, and its
longest gap was 1.02 s, at an interval of 1 s. That covers neither a slow swap device nor a stall of the whole machine.
